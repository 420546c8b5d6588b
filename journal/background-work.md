# Background work on a validator that lacks cores

Status: current.

## Problem

On 100 validators, compaction and snapshots took 0.09 of 0.62 cores at the daily load, and 0.22 of 1.18 at 68,000 orders/s. A validator that was limited to a quarter of a core, and was
losing its links, still spent a sixth of its time on them and on the index. Their threads have nice +10, but that orders only the threads of one core: it frees no quota, and no second hardware thread.

## Yielding

| Option | Verdict |
|---|---|
| `SCHED_IDLE` | Not built. These threads take the inboxes' and the allocator's locks, and would hold them while they starve. An unprivileged thread cannot leave that policy under the default `RLIMIT_NICE`, so nothing could end the starvation. It frees no quota either. |
| Stop while contended | Not built. A machine can be contended for ever. |
| Slow down while contended, within limits | Chosen. No thread's priority changes. |
| Postpone the index | Not built. The work only accumulates, and queries read each unindexed block. |
| Postpone serving peers | Not built. It takes 0.01 cores, and a peer's vote may depend on it. |

The signal is the kernel's count of the time that `net-control` or `executor` was runnable without a core, which includes throttling. The median validator's greater share was 0.04 at the daily load,
0.19 at 68,000 orders/s and 0.6 to 0.9 under a quota, so the threshold is 0.1.

Compaction then runs at a 64th of its rate, until the backlog reaches 128 segment numbers or an eighth of `retention_bytes`, or the free space falls to 16 segments above the reserve. **The gain therefore ends**, after
about eight minutes at the daily load and three at 100,000 orders/s, by calculation.

A snapshot waits for four periods instead of one. The first version also multiplied the limit of 400,000 actions. That would save up to 0.13 cores at 150,000 orders/s, but a restart of all validators at such a rate already takes 5 s, so it was undone.

At 150,000 to 200,000 offered orders/s on 100 validators, the snapshot writer then took 0.04 to 0.10 cores, against 0.20 at 68,000 before. That build still had the larger limit. It committed about 110,000 orders/s, so this gave no demonstrated capacity:
the median validator executed a block of 11,000 orders 117 ms after its proposal. Clearing new pages took 6% of the samples, and was not attacked.

## Compression

The columns and chunks of a run at the daily load, compressed again. Pairs are MB and ms, in one run each.

| Level | Archive: actions | Archive: events | Full snapshot | Deltas |
|---|---|---|---|---|
| 3 | 7.07, 81 | 15.1, 170 | 36.0, 345 | 4.5, 52 |
| 2 | **7.17, 54** | **15.8, 96** | | |
| 1 | 7.41, 42 | 17.0, 63 | 37.0, 161 | 4.6, 41 |
| -1 | 8.32, 37 | 18.6, 64 | **37.8, 88** | **4.9, 32** |
| -5 | 9.85, 28 | 21.3, 41 | 41.2, 65 | 5.8, 25 |

Archives went from level 3 to 2, and grew by 1.5%. Snapshots went from 1 to -1. The guess that the 26 MB of signatures took the time was wrong: they took 6 ms.

## One core under a quota

A validator with a quota of half a core used only 0.36, although it was throttled. The kernel hands the quota out in slices of 5 ms for each core, and 14 threads on 8 cores strand them. On one core, nice values also work.

Four validators on five busy cores, one of them stopped and one limited to a quarter of a core, at 10,000 orders/s, pinned with `taskset`:

| Period | p50 / p99 in ms, not pinned | Pinned | Blocks/s, not pinned | Pinned |
|---|---|---|---|---|
| 20 ms | 43 / 376, 53 / 290, 41 / 373 | 36 / 192, 42 / 320, 42 / 110 | 105, 88, 110 | 120, 104, 109 |
| 100 ms | 30 / 240, 35 / 346, 51 / 285 | 24 / 78, 29 / 330, 41 / 107 | 133, 120, 92 | 167, 140, 120 |

The node now does that itself while it is contended under a quota of at most one core, and some core is at least half idle. It moves when another core has a quarter more to spare.
On eight idle cores, with the period of 20 ms, its own pinning gave 26 / 126, 39 / 281 and 29 / 142 ms, against 50 / 307, 66 / 366 and 51 / 181. The validator then used 0.24 cores instead of 0.21.

## Redials

With 33 crashed peers, `net-connect` took 0.027 cores of every validator, and a sixth of a starved one's samples were its interrupts to other cores. Each redial started a thread to resolve the name, whose exit
releases memory. That thread now stays for 3 s. That gained nothing on 100 validators, where `net-connect` then took 0.046 cores: each dead peer still cost five lookups and ten sockets a second.

After 25 failed attempts, a validator with links to a quorum now waits 30 ms for each missing link, from 200 ms up to a second. Without a quorum, or with at most six links missing, nothing changes, so neither a heal nor a
rolling restart waits longer. A peer that returns from a large outage waits up to 0.8 s more for its links. A plain exponential backoff was rejected, because it would delay both.

With 33 of 100 validators killed on one machine, and addresses that need no lookup, `net-connect` took 0.0046, 0.0036 and 0.0036 cores instead of 0.0158, 0.0147 and 0.0139, in alternating runs.
