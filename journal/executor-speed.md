# The executor's time per action, and the snapshot restore

Status: partly superseded by [parallel-execution](parallel-execution.md) and [stepped-marks](stepped-marks.md).

Decoding and receipt encoding now run on other threads at high rates, and the ring before the expiry queue is gone.

## Problem

At 5fafa10 the executor thread limited capacity: on 100 validators it was 83 to 89% busy at 500,000 actions/s with 10 actions
per request. A restore of 1 million accounts and 2 million resting orders took 2.3 to 2.8 s, which delayed the first commit
after a power loss of the whole cluster beyond 5 s. State hashes, receipts and snapshots had to stay the same.

## The wrong diagnosis

[state-design.md](state-design.md) attributed the time to cache misses. That had stopped being true once they were prefetched. With
300 accounts, 4 markets and 2,000 resting orders, which fit in the cache, an action still took 910 to 950 ns. Callgrind counted 4,400
instructions per action there, about half of them in the B+ trees. A timer profile had hidden this, because most samples land on a load.

The misses that remain are partly in the TLB. A pointer chase over 4,096 cache lines took 8 ns per step if they were adjacent, and 31 ns if
they were spread over 512 MiB of huge pages, which suggests that the host backs the virtual machine with small pages. A prefetch
instruction that misses the TLB collects samples like a load, and issuing such prefetches back to back was faster than spreading them out.

## Method

The development machine (Zen 5, 32 cores, load average 10 to 60) varied by 1.7x between runs of one binary. Each variant
therefore ran the blocks of `execution_benchmark` in its own process, and the processes **took turns on one core**, 4 small blocks or 1
large block at a time. They were warmed up for at least 84 blocks, so that orders had begun to expire, and had to end with the same
execution header. Each cell is the executor's ns per action in three rounds. Compare only within a row: the machine's speed differs
between rows. Ratios repeat within about 2%.

## Each change's own gain

| Change | 5,000 per block, 1 per request: before; after | Gain | 100,000 per block, 10 per request: before; after | Gain |
|---|---|---|---|---|
| Leaf hints: the check and the update start at the leaf that the prefetch found | 2276, 2257, 2125; 2110, 2102, 2043 | 6% | 1482, 1422, 1436; 1412, 1370, 1354 | 5% |
| A table's kind is a type, not a run-time test | 1932, 2047, 2292; 1870, 1958, 2166 | 4% | 1212, 1188, 1248; 1167, 1159, 1247 | 2% |
| Fewer instructions per tree level, and no failed store forwarding | 1870, 1958, 2166; 1782, 1869, 2037 | 5% | 1167, 1159, 1247; 1105, 1091, 1195 | 5% |
| New orders wait in a ring before the expiry queue | 1782, 1869, 2037; 1797, 1905, 2043 | -1% | 1105, 1091, 1195; 1042, 1055, 1166 | 4% |
| Prefetch new page versions 16 at a time | 1612, 1770, 1421; 1534, 1669, 1396 | 4% | 1490, 1211, 1196; 1488, 1237, 1248 | -2% |
| Prefetch markets and best levels | 1486, 1709, 1398; 1481, 1669, 1368 | 2% | 1512, 1226, 1233; 1444, 1211, 1197 | 3% |
| Prefetch the orders that expire | 1279, 1361, 1648; 1246, 1324, 1617 | 2% | 825, 812, 810; 796, 789, 781 | 3% |
| Prefetch the margin checks | 1246, 1324, 1617; 1221, 1274, 1587 | 3% | 796, 789, 781; 783, 796, 764 | 1% |
| Prefetch a taker's second fill | 1221, 1274, 1587; 1205, 1284, 1542 | 1% | 783, 796, 764; 760, 750, 741 | 4% |
| Prefetch free order slots from an array, not along the free list | 1221, 1274, 1587; 1233, 1307, 1573 | -1% | 783, 796, 764; 762, 767, 738 | 3% |
| `-O3` | 1979, 1439, 1549; 1881, 1329, 1471 | 6% | 824, 840, 885; 803, 804, 858 | 3% |
| No bit field in the undo log's list (two sets of rounds) | 1625, 1734, 1527; 1674, 1726, 1477 | 0 to 1% | 949, 790, 941; 954, 772, 919 | 1 to 4% |
| Prefetch the reused action buffers (two sets) | 1674, 1726, 1477; 1627, 1709, 1480 | 0 to 1% | 954, 772, 919; 949, 789, 905 | 0 to 2% |
| Presize the replay filter's list and cache its last index (two sets) | 1627, 1709, 1480; 1583, 1690, 1479 | 1 to 4% | 949, 789, 905; 875, 766, 893 | 2 to 4% |
| **All, against 5fafa10** | 2416, 2549, 2308; 1814, 1913, 1761 | **24%** | 1453, 1405, 1456; 1055, 1020, 1027 | **28%** |

At 100,000 per block and 1 per request, all changes together gave 2117, 1790, 1662; 1563, 1267, 1259, which is 27%. Prefetching the
orders of a cancel-all cut a block of 50,000 bulk cancels from 29, 47 and 52 ms to 18, 25 and 33 ms (`exchange_benchmark`, pairs
running at once on different cores).

The gain is smaller in the unmodified `execution_benchmark`, run alternately on another, otherwise idle EPYC virtual machine, four cases
at a time. Its large blocks end before the first order expires, so they do not show the three changes that concern expiry. That does
not explain the small blocks, and the rest of the difference was not investigated. Median and range of three runs:

| Actions per block, per request | 5fafa10 | 1bb8486 | Gain |
|---|---|---|---|
| 500, 1 | 2050 (1936-2625) | 1742 (1700-1792) | 15% |
| 5,000, 1 | 1700 (1503-1948) | 1423 (1266-1603) | 16% |
| 5,000, 10 | 1134 (1095-1174) | 1004 (951-1098) | 11% |
| 100,000, 1 | 1556 (1494-1790) | 1392 (1268-1598) | 11% |
| 100,000, 10 | 996 (938-1047) | 891 (833-962) | 11% |
| 250,000, 1 | 1515 (1505-1551) | 1304 (1175-1578) | 14% |
| 250,000, 10 | 1051 (977-1087) | 960 (923-1062) | 9% |
| 100,000, 10, with 20 million resting orders | 1363 (1218-1412) | 1077 (1018-1176) | 21% |
| Snapshot restore, ms | 2168 (1982-2208) | 1094 (1088-1104) | 50% |

## What failed

| Attempt | Small blocks | Large blocks |
|---|---|---|
| A direct-mapped cache of the 128 price levels nearest to each best price, which skips most level searches | 0% | 0% |
| Varints encoded and decoded 8 bytes at a time without a loop, although the codec has a fifth of the instructions | 0% | 2% slower |
| Link-time optimization | 1% slower | 6% slower |
| `-march=x86-64-v3` | 2% faster | 2% slower |
| Prefetch batches of 64 actions instead of 128, before and after the other changes | 2% faster; 0 to 4% slower | 4% slower; 5 to 8% slower |
| Prefetch batches of 256 | 4% slower | 1% slower |
| Decoding 128 actions at a time instead of 512 | 0% | 3% slower |
| Non-temporal prefetches for the undo log's images | 1% faster | 2% faster, within the noise |
| A separate prefetch loop for each tree level (kept: the code is as short) | 0% | 0% |

The first version of the leaf hints' search appended each cursor to one of two arrays without a branch. The compiler stored the cursor in
three parts and loaded it whole, and a third of the function's samples were on that load.

## The restore

Two thirds of the old restore inserted orders and keys one at a time: 2 million descents of two trees in id order, and a hash index
that split a bucket and rehashed its keys for each account. Now each tree is built bottom-up from entries that are grouped by tree
and sorted, the hash indexes and the replay filter's indexes are presized and prefetched, and the queues are appended in price order.

Of what remains on the development machine, 35 to 48% is the kernel providing 360 MiB of new memory, 13 to 15% is SHA-256 and 9% is sorting.
Every page is hashed twice, to verify its chunk and to build the state tree. Reusing the first digests would save 7%, but the second pass
is also the only check that the store holds the certified state, so it stays. Adding the levels' quantities in a second, sequential pass
(c558240) gained nothing: 1799, 1873 and 1757 ms against 1786, 1858 and 1763 ms, with each pair sharing a core.

## Not done

The profile is now flat. Tree searches take about 27%, the account lookup 2 to 7%, decoding and the replay filter 5 to 14%, and receipt encoding 4%.
Moving the last two to other threads would save no CPU time in total, and would delay pending results or keep decoded batches in memory.
`cancel_order_by_id`, deposits, trade keys and the new level of a `replace_order` are not prefetched; the benchmark's flow has none of them.

## Details at release 0.5.0

### Figures of release 0.4.0

The benchmark runs the default workload of `furrow bench` over 1 million accounts, 400 markets and 2 million resting orders, with three
blocks in flight, an oracle update each second and a request lifetime of 10 s. It leaves out signature checks. The cases `execute_plain_blocks` and
`execute_plain_daily_load` send the flow of `--plain-flow` instead. These figures are for that flow on release 0.4.0: the
median and range of three runs on a 32-vCPU AMD EPYC virtual machine without AVX-512, which ran up to ten cases at a time and nothing else.

`execute_daily_load` has 200 actions in each 10 ms block. Its figures are the CPU milliseconds to execute, hash and commit one block; a
node reports the elapsed time as `furrow_block_processing_seconds`.

| 30 s period | p50 | p99 |
|---|---|---|
| Before a 20% price drop | 0.62 (0.60-0.66) | 0.91 (0.85-1.16) |
| After it, with 100,000 liquidations | 0.86 (0.82-0.89) | 3.08 (3.04-4.31) |
| The next | 0.84 (0.82-0.89) | 1.42 (1.30-1.69) |

`execute_blocks` with 20,000 actions in each 100 ms block, in nanoseconds per action:

| Actions per request | Threads | Executor, elapsed | Executor, CPU | Hasher, CPU | Batch checker, CPU |
|---|---|---|---|---|---|
| 1 | 1 | 1780 (1742-1814) | 1789 | 471 | 202 |
| 1 | 4 | 1193 (1176-1322) | 1972 | 508 | 209 |
| 10 | 1 | 1195 (1188-1199) | 1203 | 317 | 54 |
| 10 | 4 | 865 (844-909) | 1340 | 350 | 55 |
| 10, with 80% in one market | 4 | 750 (661-785) | 1235 | 321 | 54 |

These runs precede the [deferred lookups](deferred-lookups.md), which save up to a tenth.
Execution alone thus handles 840,000 actions per second at one per request, and 1.16 million at ten. The state takes 430 to
570 MiB in these cases. That includes the shadow layers and the request log, but not the state tree or the request log's index.

| Resting orders | Snapshot before compression, MiB | Reading it, s | Restoring it on four threads, s |
|---|---|---|---|
| 2 million | 122 | 0.18 (0.17-0.20) | 0.49 (0.46-0.88) |
| 20 million | 555 | 0.87 (0.87-0.88) | 2.63 (2.61-3.51) |

[journal/page-undo-log.md](page-undo-log.md), [journal/flat-rules.md](flat-rules.md), [journal/executor-pipeline.md](executor-pipeline.md),
[journal/state-design.md](state-design.md), [journal/executor-speed.md](executor-speed.md),
[journal/parallel-execution.md](parallel-execution.md) and [journal/execution-capacity.md](execution-capacity.md)
compare the designs that were tried.
