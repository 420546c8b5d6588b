# The levers on execution's capacity

Status: partly superseded by [deferred-lookups](deferred-lookups.md) and [sharded-rules](sharded-rules.md).

## Problem

The targets are 1,000,000 orders/s at one per signature on 8 vCPUs, and 2,000,000 at ten. **Both are missed.** With one validator per
8-vCPU machine, 34 validators committed 494,000 of 500,000 orders/s at one per signature, and 622,000/s under overload at ten. The executor's
thread was 77 to 90% busy at about 1.5 µs per order, while 3 to 5 vCPUs were idle. Those runs preceded the last three rows of the first table.

The workload now moves its prices. A fifth of its actions fill, and up to a fifth are cancels of orders that have filled, so its figures
cannot be compared with those of [parallel-execution.md](parallel-execution.md).

## Each lever by itself

Three runs of `execution_benchmark` on an AMD EPYC virtual machine without AVX-512, with the variants running at the same time, unless stated.
Figures are ns per action in blocks of 20,000.

| Kept | Before | After |
|---|---|---|
| [Batch verification](batch-verification.md), per signature | 9589, 9385, 9179 | 6357, 6173, 6602 |
| [Two SHA-256 messages at a time](sha256.md): the hasher | 721, 727, 715 | 508, 511, 497 |
| That, and no copies of keys and signatures: the checker without signatures | 248, 247, 246 | 214, 209, 197 |
| The executor and the hasher above the checkers' priority: the share committed under overload, in the prototype | 76, 91, 84% | 93, 98, 99% |
| Huge pages allocated ahead, not collapsed afterwards: ms to restore 2 million orders | 851, 784, 735 | 671, 588, 540 |
| The same at 20 million, where it gains nothing | 3368, 2743, 2600 | 3509, 2609, 2633 |
| Snapshot pages packed by bit masks: ms to read a snapshot, in different sets of runs | 379, 284, 286 | 201, 171, 177 |
| The hasher takes the page faults of new page versions, in blocks of 100,000 | 1199, 1189, 1228 | 1167, 1244, 1074 |
| The takers of a batch predict their fills together; pairs sharing one core of a loaded Zen 5, blocks of 5,000 | 3365, 3187, 3323 | 3248, 3066, 3187 |

The page faults' row is within the noise. It stays because those faults were a sixth of the executor's profile on 100 validators while a snapshot was
pinned, which the benchmark never does.

Workers take 10 to 12% more CPU time in total, so a block uses them only while a core is idle or a checked block waits. With that guard, the rate
threshold fell from 400,000 to 150,000 actions/s, because one thread saturated near the old one. Neither change was measured by itself.

| Rejected | Without | With |
|---|---|---|
| [A hash of the changed words](state-hash-per-block.md) | | At most 0.25 cores at 1,000,000/s with AVX-512, none on the executor's thread |
| Prepared lookups in an array that is read in order, at one per request | 1634, 1409, 1306 | 1600, 1395, 1278 |
| The same at ten | 987, 1052, 922 | 978, 1073, 832 |
| Updating the order indexes on the rules' thread, which saves 300 lines, at one per request | 1634, 1409, 1306 | 1965, 1638, 1596 |
| A prefetch of account keys while a block is ordered | 1228, 1192, 1206 | 1322, 1193, 1176 |

A compact request header was not built, because the network and the disk were not the limit. Hashing several certified blocks at once would not shorten
a restart: in a profile of a log replay, the hasher took a third of the executor's time, on its own thread.

No thread hop was removed. A validator takes 0.57 to 0.68 cores at the daily load, each inbox's median wait is under 0.25 ms, and a vote
waits only for the header of an earlier block.

## What 1,000,000 orders per second needs

With four threads, the executor's own thread spends its time as follows:

| Work | Share |
|---|---|
| Prefetching, which is mostly waiting for memory | 24% |
| Settling fills: positions, portfolios and their page copies | 17% |
| Recorded cancels, added and expired | 8% |
| The rest of the rules: checks, books and events | 35% |
| Ordering the block | 7% |
| Joins, tasks that no worker had started, sealing and commits | 9% |

Moving all that is not a rule would gain a sixth. The rules themselves must be divided, and the present ones forbid it: each fill checks both parties'
equity over all markets, and order ids, trade ids and table slots are global. The next design needs a new rules version:

1. By account: allowances, duplicate ids, recorded cancels, and margin reserved for each order against the equity at the start of the block.
2. By market: matching, with ids and slots numbered per market, reading no account.
3. By account: settlement, sequence numbers and receipts.

Solvency must then follow from the reserved margin alone. The busiest market and the busiest account bound the gain.
