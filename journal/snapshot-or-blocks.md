# Choosing between a snapshot and blocks

[sync.md](../docs/sync.md#when-it-acts) has the present rules. A first prototype, commit f386ef89, was rejected; its correction is at the end.

**Problem.** In 0.4.0 the serving peer decided. It called its snapshot cheaper if that was smaller than the gap plus 2 KiB per height, which is a
cost of execution, and then added 8 KiB per height to its answer. At 200 orders/s a block is a few hundred bytes on the wire, so on a slow link
the "cheaper" snapshot was several times the blocks' size. The gap that grew during its download then called for the next one.

The opposite case was missed. Only blocks that were still to be downloaded counted, so a machine whose execution was the limit could hold a
window of 64 MiB, lack 64 MiB more, and never consider a snapshot.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Bytes alone, as before 0.4.0 | Right on a slow link, but a distant validator again takes 10 s for 14,000 small blocks. |
| A snapshot whenever the lag grows | The chain grows during a snapshot too, so its rate cancels out. On a saturated link this never ends. |
| A setting for the link's rate | Its default would be wrong for exactly the nodes that need it. |
| The peer reports sizes, and the requester decides | A smaller snapshot is taken without a measurement. A larger one needs a measured advantage of a factor of two. |

The link's rate is the highest average of verified bytes since the block download began. When execution is the limit, the first window arrives at the
link's rate, so that is close. Otherwise it is too low, which favors the blocks and leaves no gap in the history.

**Measured** on 4 validators with 400,000 resting orders and 200 orders/s, on 3 cores of a busy virtual machine, over loopback through a rate limiter.

| Case | Before, one run | Prototype, each run |
|---|---|---|
| Down for 50 s, link of 750 kB/s | A snapshot; ready after 62 s | No snapshot, 21 s; no snapshot, 19 s; **a snapshot, 79 s** |
| Empty disk, link of 610 kB/s, snapshot of 17 MB | 3 snapshots; not ready after 151 s | One snapshot, 68 s; one snapshot, 72 s |

**Why the prototype was not adopted.** It estimates after every executed block. In `SlowDownloadTest.BlocksTakeAboutTheirTransferTime` with 100 validators, the first commit
arrived after 7 s, and the decision fell after its first block: one block in 7 s, so a needless snapshot. The next step is to measure only at the end of a commit.
A wrong guess was that empty blocks inflated the remaining heights; bounding the estimate by bytes too did not help. The cause of the 79 s run was not traced. It may be
the same, or the stall timeout, because the height had stood still for at least 2 s.

**Other limits.** The gap's bytes are those of the peer's log, which has certificates that do not travel, so uncompacted small blocks look larger than they are.
The replay of the node's own log is not measured. A machine that is always too slow gains a bounded lag, but no steady votes.

In an independent run on busy cores, the prototype was ready 19 and 25 s after an outage of 20 s, against 5.6 s for 0.4.0 and 17.7 s without the prototype. Measure that on idle cores first.

**The correction.** The prototype divided the executed blocks by the elapsed time, which includes the wait for the link. But on a slow link the sizes
alone decide, so the measurement only has to find a slow executor or disk. It now counts time only while a verified commit awaits them, and whole commits only.
A late first commit or a slow peer then adds nothing, and `BlocksTakeAboutTheirTransferTime` passes unchanged.

In the same set-up, the validator that was down for 50 s took no snapshot and was ready after 17 s, and the one with an empty disk took one snapshot and was ready
after 79 s (one run each, on saturated cores).

At 20,000 orders/s and 2 million resting orders, a validator that had been down for 2 minutes took one snapshot and stopped reporting `syncing` after 9.0, 9.5 and 10.4 s, on 9 busy cores shared with its three peers.

## A validator that is short of processor time

**Problem.** On 100 validators, those on starved machines downloaded one snapshot after another and never caught up. Any gap of over 64 MiB, or over
the last snapshot's size, called for one. At 100,000 orders/s that is a lag of 3 to 6 s, and such a machine needs 20 s for a snapshot.

Let a node execute ρ seconds of blocks per second, and take S seconds for a snapshot. With a lag of L it catches up after L / (ρ − 1) by blocks, and after
Sρ / (ρ − 1) by a snapshot. So the snapshot wins if L / ρ > S, and neither catches up if ρ ≤ 1. When the chain then halts for this validator, it is back after the
smaller of L / ρ and S. Continuous snapshots do not lower that, because the one in progress is outdated too. A bounded lag, which was their purpose, is worth almost nothing.

| Option | Verdict |
|---|---|
| A higher `snapshot_sync_gap_bytes` | Not built. It is right for a starting node, which restores a snapshot either way. |
| A pause of ten times the last snapshot's duration | Not built. A machine that recovers would execute minutes of blocks. |
| Download both at once when the chain halts | Not built. They share the executor's thread, so it doubles the time of the better choice. |
| No snapshot at all while ρ ≤ 1 | Not built. After a burst that has ended, the old blocks give a ρ that says nothing about the present load. The first snapshot is therefore allowed. |
| Measure, repeat only if ρ ≥ 1.25, and decide again when nothing commits | Chosen. |

- A node with a state skips a gap unmeasured only if it is eight times the snapshot. Otherwise it executes for a second and compares.
- The measurement covers the last 3 to 6 s. It covered the whole download, so a recovered machine looked slow for as long as it had been.
- A restore is assumed to be slow in proportion to execution: 256 bytes of the snapshot file per action. The fixed 48 MiB/s was ten times too high at an eighth of a core.
- After 500 ms and four block intervals without a commit, the chain counts as waiting. The faster way then wins without the margin of two, and a download is left, once for each executed height, if
  more than f peers hold the blocks and those are faster than its rest. Faulty leaders that stall can thus cause snapshots, but no more than there were before.

Four validators ran on five cores at 40,000 orders/s with 2 million resting orders. One was stopped for 88% of every 40 ms. One run each:

| | Before | After |
|---|---|---|
| Snapshots while the chain ran | 3 in 100 s | 1 in 100 s |
| Bytes that one peer served meanwhile | 397 MiB | 172 MiB |
| Peak memory; a peer's | 2,893; 1,240 MiB | 1,576; 1,240 MiB, with [the release of the old state](bugs/restores-held-several-states.md) |

## One state root for a run of blocks

Small blocks change mostly the same inner nodes of the state tree. A block from sync now skips its state hash if a certified block follows it, and takes the
certified one; the next computed hash covers its pages, and nothing is committed before that one matches. Each block's results root is still checked.

An empty executor caught up 7,000 blocks of 57 orders over 400,000 resting orders, on 3 busy cores, three alternating runs each. The hasher's CPU time is
given as a fraction of the executor's, which did not change and which absorbs the machine's noise.

| Design | Hasher / executor | Elapsed, s |
|---|---|---|
| A hash for each block | 0.47, 0.52, 0.52 | 3.9, 3.4, 3.0 |
| One for each certificate that a peer sends, up to 16 blocks | 0.40, 0.39, 0.41 | 3.3, 2.7, 3.0 |
| One for 32 blocks, dropping the certificates between them (chosen; it also covers the node's own log) | 0.32, 0.31, 0.32 | 3.6, 2.9, 3.3 |

The gain is about a tenth of the catch-up's CPU time and is invisible in the elapsed time, because the executor's thread is the limit. The guess that hashing
dominated was wrong. What remains of the hasher is the copy into the replica and the results tree.
