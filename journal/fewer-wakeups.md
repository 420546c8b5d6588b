# Running short work on the sender's thread

Status: current.

## Problem

On 100 validators at the daily load, the kernel took 41% of a validator's samples, and half of that was in context switches and the
interrupts of wakeups. A block took about 45 switches, because it sends about 30 messages between threads and most found their receiver asleep. Under a CPU quota, each of them could
also wait for the next period.

| Receiver | Messages of one block |
|---|---|
| Mempool | 6 from consensus and the executor, and one for each submission and each peer's message |
| Gateway | 6, of which clients wait for two |
| Executor | 4, of which two answer its own jobs |
| Sync | 4 notifications |
| Consensus | 4 |
| Log writer | 3 |
| Checker, hasher | 1 each |

## Options

| Option | Verdict |
|---|---|
| A latency thread runs the receiver itself after its own work | Chosen for the mempool, sync's notifications, checks of up to 40 KiB and the hashing of up to 24 KiB of results. None of them blocks. |
| The wakeup follows the sender's work | Chosen for `PrepareBatch`, and a deferred batch wakes nothing; neither was measured alone. For a small `StoreBlock`, which the vote's record follows, it gained nothing and was removed. |
| The gateway's routine messages wait for the next other one, or 20 ms | Chosen. The timer runs only while messages arrive. |
| The gateway checks up to 16 signatures itself while it has spare time | Chosen. The earlier rule needed a pause of 1 ms. |
| Notifications to sync and the mempool wait for a timer | Not built. It delays followers and claims, and costs 50 wakeups a second for each thread. |
| The mempool always runs on `net-control` | Not built. A flood of batches would delay votes. |
| One pool of threads for all components | Not built. A job would wait behind its sender's next block, so it needs the same size limits, and threads would lose their priorities. |
| The mempool's deadlines on the loop's timer; no wakeup of consensus for a header that no vote awaits | Not built. Each would save about one of the remaining 20 to 30 switches of a block. |

One rule keeps the pipeline under load: a thread that uses over half a core, the adopted work included, adopts none (`FollowUpQueue`). That bounds what a
flooding peer can move onto `net-control`, and returns a saturated or catching-up executor to its workers. It counts processor time, because elapsed time
would turn the mechanism off on a crowded machine, where it gains most.

## Measurements

16 validators on 32 idle cores, at 20,000 orders/s with 100,000 resting orders, for 8 s. Each row turns one change off, in three alternating runs. The figures are per validator, and p50 was 24 to 26 ms throughout.

| Turned off | Cores | Switches per second, median | p99, ms |
|---|---|---|---|
| Nothing | 0.893, 0.860, 0.853 | 5,470 | 41, 41, 43 |
| The mempool on its sender | 0.899, 0.896, 0.883 | 6,890 | 44, 43, 40 |
| Sync on its sender | 0.871, 0.893, 0.871 | 6,300 | 39, 42, 40 |
| Checks on the executor | 0.859, 0.862, 0.872 | 5,910 | 40, 37, 46 |
| Hashing on the executor | 0.872, 0.845, 0.864 | 5,880 | 39, 39, 39 |
| The delayed `StoreBlock` | 0.855, 0.850, 0.846 | 5,560 | 38, 39, 37 |
| The gateway's routine messages | 0.893, 0.878, 0.859 | 5,940 | 38, 43, 39 |
| All signature checks on the gateway's thread | 0.893, 0.895, 0.874 | 6,990 | 40, 45, 42 |
| All seven | 0.982, 1.045, 0.992 | 10,700 | 55, 50, 43 |

Together they save 13% of the time and half of the switches, but no single one exceeds the noise by much. Checks and hashing on the executor save no time on idle cores, and hashing may add 2 ms to p99. They were kept for a
validator that lacks cores: where a quorum needed one that had a quarter of a core, blocks/s were 104, 101 and 111 with them, and 98, 92 and 90 without.

On 100 validators, switches fell from 5,000 to 3,000 a second and the wait for a core from 0.35 to between 0.26 and 0.29 of the running time. Processor time and p50 did not fall: 0.65 to 0.68 cores and 66 to 71 ms, against
0.62 and 63. Those builds ran on different machines, the later one on noisier hosts, so that comparison shows no gain and excludes none. Of a median round of 12 ms, 7.9 were its three hops and 2.1 its fsync.

With all changes, `furrow bench --validators 16 --rate 20000 --resting-orders 2000000 --warmup-s 2 --duration-s 15` on 32 idle cores, alternating:

| Build | p50 / p99, ms | CPU s | Peak MiB |
|---|---|---|---|
| 0.4.0 | 26 / 993, 26 / 142, 25 / 47 | 224, 234, 230 | 694 to 720 |
| This one with `--plain-flow`, the same flow | 25 / 43, 25 / 42, 25 / 50 | 200, 203, 214 | 903 to 914 |
| With sessions; the first two traced | 25 / 50, 25 / 56, 25 / 87 | 230, 236 | 926 to 929 |

The host withheld 6 to 26 s of processor time in each run, which may explain the outliers. The greater memory was not investigated.

## What sets that p99

The guess was compaction, through the disk. In two traced runs, 14 of the 18 slowest intervals of 100 ms were the generator's bursts of four times the rate. Their blocks
had 100 to 160 kB, and took 17 to 23 ms from the proposal to the state hash. A vote waits for the hash of an earlier block, so rounds grew from 5 ms to between 11 and 16. In the
other four, an fsync took 17 to 36 ms. The limit is therefore the speed of execution in a burst.
