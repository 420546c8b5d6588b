# Admission control

Status: superseded by [admission-window](admission-window.md).

Capacity reports and the other overload signals below are gone. One window on the network's uncommitted bytes remains, and it follows
the commit rate.

All runs: 100 validators on 34 eight-core machines, 2 ms round trips, 250 ms blocks, 2 million resting orders, one order per
signature, 12 to 15 s, one run each. The executor got faster between the rows, so compare the shapes, not the capacities.

## Problem

At twice the capacity, the chain must keep committing at about its normal latency and refuse the rest. There are 100 entry
points and no coordinator.

## Options

| Design | Commit | Offered | Committed | p50 of committed | What happened |
|---|---|---|---|---|---|
| 1. A window per validator on its own unexecuted bytes, starting at its quota and shrunk by measured delay | 980fd00 | 400,000/s | 1,700/s | 10.3 s | Collapse |
| 2. One window on the network's unexecuted bytes, from the validator's own capacity | 50fc112 | 400,000/s | 162,000/s | 2.2 s | Stable, but slow |
| 3. One window on the network's uncommitted bytes, from the quorum's capacity | 49cba84 | 450,000/s | 208,000/s | 1.2 s | Chosen then |

**Design 1** waited for three slow blocks before it shrank anything. By then 100 windows of 13 MB had overfilled every pool.
Each validator dropped different batches (1,200 a second), so none reached a quorum of hints, and they expired while their
signature checks took the processor. The load generator's resends made it worse. The wrong guess was that feedback would be
fast enough: with 100 senders the limit has to be right before the overload starts.

**Design 2** uses the fact that every validator receives every batch, so the total is known within milliseconds, and that a
block's execution time gives the capacity at any load. Its fault was the viewpoint. The fastest third had executed everything
listed, saw only the unlisted bytes, and kept 24 MB of them queued for the slower validators that the quorum needs.

**Design 3** counts uncommitted bytes, which look the same everywhere, and has validators report their capacity. The
(f + 1)th lowest report is the pace of the fastest quorum, and liars cannot move it outside the honest range.

## Left open

A validator that is slower than the quorum falls behind under overload and its own clients wait for seconds, which is the p99
of the committed orders in design 3 (4.2 s). It refuses orders after three late blocks, but those already accepted are late;
[capacity-tail.md](capacity-tail.md) has the later remedy.
Junk batches are cheap to execute and inflate the capacity estimate, so under a flood the window sits at its cap.

## Sudden overload with responsive rounds

Small blocks give no capacity samples, so an overload meets a window of 16 MiB, and the first large block is measured seconds later. These runs are
from the simulator: 16 validators, a step to 80,000 orders/s for 8 s, one run each.

| Bottleneck | Design | Committed per second | p50 of committed, by second |
|---|---|---|---|
| Signatures, 18,000/s | Block times only; blocks of 400 ms of work | 0 to 33,000, in waves | 2.0 to 2.8 s |
| | Checks on arrival; blocks of 100 ms | Almost none for 4 s | Up to 4.2 s |
| | The window also follows the checkers' queue | 14,000 to 19,000 from the second second | 0.8 to 1.1 s |
| | Checks are also shared by need | 8,000 to 34,000, and 22,000 on average | 0.2 to 1.1 s |
| Uplinks, 21,000/s | Block times and the delay of own batches | Almost none for 5 s, then waves | Up to 10 s |
| | The window also follows batches' transit times | 10,000 to 27,000 from the third second | 3 to 7 s |
| | The same without the delay of own batches, and with a larger inline batch (kept) | 8,000 to 32,000 from the third second | 2.5 to 8 s |

Checks on arrival made things worse at first, because a block's checks queued behind those of unlisted batches. With shared checks the throughput still
oscillates with a period of 2 s, and the cause was not found. The same runs showed that smallest-first selection kept a large batch out of full blocks
for up to 9 s, and that a batch could overtake its predecessor after 1 s. Both are fixed.

The limit on the delay of own batches first took slow rounds for a queue. With 33 liars on a wide-area network of real machines, it refused a quarter of the
orders. Allowing for five measured rounds still refused 0.25% in one simulated run, so it was removed; commit 024cb75 has it last. Saturated uplinks
thus no longer stop commits, but their latency is far above the aim of 1.5 s.

Seven real validators on three shared cores with libsodium committed 4,700/s of 12,000 offered (p50 1.4 s, p99 2.4 s), and 3,300/s of 60,000 (p50 2.7 s,
p99 7.5 s). At that rate the gateways' own checks of requests that are then refused need more than those three cores.
