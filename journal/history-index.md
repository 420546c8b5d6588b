# An index of the history

Status: current.

## The problem

The status of an expired request read every block of its lifetime: 109 ms at 20,000 orders/s, for any id that a client cared to
invent. A filled order could not be found at all, nor could a market's past trades, mark prices or funding. Every validator
would have to index about three keys per order.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Keep closed orders in the state | Hashed and snapshotted by everyone, and bounded only by forgetting them | Not built |
| RocksDB, with a record per key | 7.7 µs per key in an earlier measurement, so about 23 µs per order; the whole validator takes 8.8 | Not built |
| A Bloom filter per block | A miss probes every block: 8.6 million a day at 100 blocks a second | Not built |
| Sorted runs of 8-byte fingerprints that only name the block | 0.35 to 0.45 µs per order; 28 of 574 MiB in a data directory | Chosen |

The figures of the last row are the thread's processor time on four local validators at 20,000 orders/s with one signature each.

The index stores no answers. That costs a block read per query, and in return every answer comes with its proof, collisions are
harmless, and the files need no fsync. "Not indexed" and "may have the key" are the same reply, so there is one query path for
new blocks, for history from before the upgrade, and for a damaged file.

A cancel event does not say how much had been filled, so a closed order also needs its placement. A key per placement would add a
third to the index. Order ids are consecutive, so one key for 256 of them does the same.

## Making it cheaper

A profile showed 40% in decoding events, 27% in sorting and 17 to 29% in merging. Two runs of a micro-benchmark with 100,000 random
entries gave, per entry:

| Sort | ns |
|---|---|
| Boost's branchless pdqsort | 28 to 29 |
| Boost's spreadsort | 29 to 30 |
| Two radix passes, then pdqsort | 11 |
| Four radix passes | 10 |

The first merge scanned its 16 inputs for the minimum, on the guess that this beats a heap's branches. It took 33 to 36 ns per
entry, and 31 to 33 with conditional moves. A branchless tournament tree replaced it. The two changes were measured only together:
the thread fell from 0.16 to 0.11 of the executor's time at 80,000 orders/s (two runs each, on a saturated machine).

Decoding remains. The executor could hand over the keys while it has the events, but that would put the work on the critical
thread, and history that sync downloads would still need the decoder.

## Under heavy load

At a million orders a second the index would take a fifth of a core and about 30 MB/s of writes from a validator that has neither.

| Option | Verdict |
|---|---|
| `SCHED_IDLE` for its thread | Not built. It shares the mutex of the recent blocks with the thread that answers commits, and could lose its core while it holds it. |
| A budget per second, spent on the latest blocks | Not built. It leaves a gap after every run, and runs with gaps between them never merge. |
| No indexing above 8 MiB/s of results, on validators only | Chosen until 0.5.0. It needs no clock, and leaves one gap, which the existing backfill closes. The gain at capacity was not measured. [Removed](bugs/index-paused-under-load.md), because it cost answers. |

## Gaps

One lost range made every older result `unknown`. The search by time used only the highest range of heights, and lookups and the
indexer stopped at the first unreadable block. The search now returns an interval, which is a gap if the time falls into one, and the
others step over gaps wherever that cannot change the answer.

## Details at release 0.5.0

### Keys and maintenance

| Key | A block has it if | Used by |
|---|---|---|
| Request id | it has the request's receipt | The status of a request after its expiry |
| Order id divided by 256 | it assigns an id of that range | The `filled_quantity` of a closed order |
| Order id | it closes, replaces or reduces the order | The status of an order |
| Account and client order id | it closes or fills such an order | The same, by client order id; an order's average price |
| Account | an event names it | Its order history and its stream |
| Account's ledger | its collateral changes | Its ledger |
| Account's triggers | a trigger order of it fires or is cancelled | Its trigger history |
| Withdrawal | there is one | The stream of withdrawals |
| Account and market | it has a fill there | Its funding, and its ledger in one market |
| Market, for each of fills, mark prices and funding | it has such an event | A market's history |

An entry has 64 bits: a 40-bit fingerprint of the key, then the block's height as an offset in its run. The fingerprint is XXH3
with a seed that only the node knows. A collision costs one needless block read. The fingerprint of an account and market ends with the market's 12 bits,
so the index can list an account's markets.

A run also stores *market records*, because a candle would otherwise need every block of its interval: each market's trades by minute and by hour, and its funding.
A query combines those of the runs with the blocks that no run covers, and says so if that exceeds its read limit.

#### Maintenance

A *run* holds the sorted entries of one range of heights. Once per second of block time, or per 2 MiB of results, a background
thread does the following.

1. It removes damaged runs, those without a stored block, and the oldest ones once their last block is pruned.
2. It indexes up to four runs' worth of blocks, the latest first, in memory. A run has at most 2,048 heights and about 131,072
   entries. New blocks come first; the rest of the quota indexes history that an earlier release stored or that sync downloaded.
3. It merges 16 adjacent runs of one level into a file of the next, up to level 3, and writes at most 8 MiB for each merge.

It writes no file that would leave less than `storage.nearly_full_free_bytes` free. `storage.retention_bytes` counts the
index; `furrow_history_index_bytes` gives its size.

A validator does none of this while the results exceed 8 MiB/s, or about 150,000 orders/s, and catches up when the load falls. A follower
always indexes.
