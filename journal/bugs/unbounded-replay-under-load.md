# A restart under heavy load replayed for tens of seconds

**Found by** the independent, model-run operator test. After all validators restarted at 300,000 orders/s, nothing committed for 21 s.

**Cause.** From 50,000 actions a second, snapshots were postponed for at least 45 s, to leave the capacity to the load. The replay grew with the load.

**Fix.** Heavy load now brings snapshots forward: one starts after 400,000 actions, and stays a delta. With two validators on one core, the same test committed after
2.8, 6.3, 5.5, 7.7 and 3.4 s, so it still missed its 5 s in three runs of five. Other work saturated those cores, and no run had a quiet machine.
A snapshot every 5 s was rejected, because its replay still grows with the rate. The restore of the state remains, and takes over 5 s with 20 million resting orders.

**Test.** `SnapshotScheduleTest.HeavyLoadStartsSnapshotsBeforeTheEndOfThePeriod`, which replaces the test of the postponement.

`RestartTest.LongReplayOnAllHostsExceedsTheResumeTimeout` is an expected failure for the replay, with slow hosts and the snapshot interval of the soak below. The restore has none: the simulator charges no CPU time for the restore of a state, and its hosts share no cores. There, a restart of all after 2.5 s at 300,000 actions/s committed an order in 0.48 s.

**Cost.** None up to 50,000 actions a second. Above that, the snapshot writer can run continuously, at `snapshot_write_bytes_per_s` (32 MiB/s) and part of a core.

## On 100 validators

`soak.py --validators 100 --duration-s 120 --liars 0 --seed 8101` still misses the 5 s once: after all validators were killed, the first commit took 7.4 s on 32 shared cores.
That soak sets `snapshot_interval_bytes` to eight times its default, so many nodes had no snapshot, and replayed 4,822 blocks. The other 18 promises held.
The four-validator test above took 5.2, 6.4 and 7.8 s in three further runs, two of them on cores of their own.
