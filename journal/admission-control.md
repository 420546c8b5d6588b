# Admission control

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
| 3. One window on the network's uncommitted bytes, from the quorum's capacity | 49cba84 | 450,000/s | 208,000/s | 1.2 s | Kept |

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
