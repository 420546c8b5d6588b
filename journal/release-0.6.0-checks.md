# The promises of release 0.6.0 on 100 validators

Status: current.

## The question

One machine cannot run 100 validators at the daily load, and cannot cut their power. So: after the release's last fixes, does a record of
what clients sent and heard on 100 validators keep every promise, through kills, pauses, a 30 s quorum loss, liars, lost disks, the activation
of rules version 6 and a power loss on all machines? How soon do commits resume, and validators rejoin?

**18 of the 19 exercised promises held. After the power loss, commits resumed in 5.2 s instead of 5 s.** This is one run, which was not repeated.

## Set-up

Commit febc2e6b ran with default settings on 34 virtual machines of 8 vCPUs, up to three validators each, about 2 ms apart. Five more ran `furrow bench`, and one the checker.
The hosts took 3.5% of the median server's processor time, and 47% of the worst's. The genesis came from release 0.5.0, so the chain began under rules version 5.
The load was 20,000 orders/s for 240 s, with sessions, on 400 markets, 1.1 million accounts and 2 million resting orders. All frames were recorded, and so were trade, price, book and account streams.

## Faults

A rejoin lasts from a process's start to the first committed block with its vote. Latencies are those of the committed orders.

| Time, s | Fault | Result |
|---|---|---|
| 0 to 20 | None; version 6 is activated at 11 s | All orders committed; p50 / p99 of 60 / 204 ms |
| 21 to 36 | 33 are killed, and an epoch change lists a market meanwhile | 470 orders refused; 402 / 1,218 ms. Rejoin: median 4.8 s, at most 10.8 s |
| 67 to 75 | 33 are paused | 96.5% committed; 344 / 2,160 ms. All had caught up 9 s later |
| 89 to 121 | A partition into 51 and 49 | Nothing committed, and no order was accepted after 0.6 s. Memory grew by at most 14 MiB |
| 121 to 131 | It heals to exactly 67; the other 33 stay cut off | **A new order committed after 0.3 s** (0.8 s from the heal's beginning). Then 97.5% committed. The 33 had caught up 9 s after their heal |
| 144 to 197 | 22 lie, with every behavior but silence, half of the time | 99.4% committed; 485 / 2,030 ms, at 9 blocks/s. 52 double signatures, all by liars, and only liars were throttled |
| 160 | Beside the liars, 7 restart with an empty disk, and 4 with one that is 140 s old | Rejoin: median 5.1 s, at most 8.2 s |
| 197 to 212 | A power loss on all servers drops the unsynced writes. All 100 restart as honest validators | Every block that a client had heard was on at least 87 disks. **A new order committed 5.2 s after the 67th start.** Rejoin: median 4.4 s, at most 17.5 s |

Outside the two quorum losses, the longest gap between commits was 1.3 s. No validator exited by itself: there were 44 kills, 100 power losses and 122 clean stops with code 0.
At the end all 100 voted, and had the whole history and the same state hash. Peak memory, sampled each second, was 1.3 GiB at the median, and at most 1.9 GiB.

## Verdict

The record has 4.9 million requests, of which 3.9 million committed, in 11,306 blocks, and 211 disk images.

| Verdict | Promises |
|---|---|
| Holds | `valid_proofs`, `commit_rule`, `committed_is_final`, `served_again`, `quorum_of_disks`, `common_prefix`, `correct_execution`, `solvency`, `at_most_once`, `gapless_sequences`, `complete_streams`, `refused_never_executes`, `expired_never_executes`, `pending_is_labelled`, `no_commit_without_quorum`, `refusal_without_quorum`, `no_double_signing`, `rejoin` |
| **Violated** | `commits_resume`, once: 5,196 ms after the power loss |
| Not exercised | `market_data` |

The time went into restoring the state. A validator read its snapshot of 107 MB in about 2 s, and replayed its log in about 2 s more. The median one had caught up after 4.3 s and the 67th after 4.7 s,
and the commit took another 0.5 s. The six slowest, at 15 to 17.5 s, were on the two machines that lost nearly half of their processor time. The orders' latency was back to normal about 12 s after the start.
It is a [known issue](../docs/known-issues.md).

## Not checked

- Market data, a price crash and liquidations, trigger orders, followers, the replacement of a key, damaged or full disks, clock steps and wide-area links.
- More than 22 liars at once, and liars during a heal.
- A restart with a cold log: copying it for the checker put it in the page cache, which can only have shortened the 5.2 s.
- The replay fetched its blocks from four validators. The other checks used all honest ones.

## The other checks

They ran on one saturated machine, on the same C++ code.

| Check | Result |
|---|---|
| 10,479 new seeds of the default scenario | All pass |
| 1,497 new `epochs` seeds | 52001401 (5 validators) waits over 5 s; its cause was not examined |
| 88 planted bugs | 87 are caught. `run.py` does not plant `snapshot_skips_lost_results`, because seed 251 of its detector fails without it: a validator detects a dead link 0.2 s after the heal, and then refuses an order |
| Loaded chains of releases 0.1.0 to 0.5.0 | All upgrade by the documented steps, with their orders, positions and history, and replay |
| Five recorded soaks on 4 or 7 validators, with liars, lost power and disks, epochs and the activation of version 6; `client_soak.py` | No violation. The record's checker first had to learn the status of a trigger order that ended without an order |
| The package, the Python wheel and the packed TypeScript client, outside the checkout | Each places and verifies an order. Installing from an online registry was not tried |
