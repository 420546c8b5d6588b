# The cost of queries

Status: current.

## Problem

Each history query should take at most 20 ms at p99 on a chain of a million blocks, and a verified account query at most 10 ms in Python. The first had
never been measured, and the second only on a machine with a load average of 70.

## Method

`bench/gateway/measure_queries.py` times each query through each client. Its chain had a million blocks after 42 minutes: four validators with
`--min-block-interval-ms 1`, 200,000 resting orders, 800 orders/s and funding every 10 s. Only the first validator kept its history. All shared three
vCPUs of a virtual machine with a load average of 50 to 90, where a query thread waited for a core twice as long as it ran. So the tables give CPU time.
Old and new alternated three times. The busiest account had 397 positions and 3,800 open orders.

## The node

| Finding | Change | Gain by itself |
|---|---|---|
| Each read of a block searched its segment's 8,192 index entries linearly, twice: 20 to 44% of every profile. | The entries are sorted by height. | See below |
| The cache of 4,096 blocks was searched linearly too: 2 to 10%. | A map | Gone from the profile |
| At 20,000 orders/s the last second, which the index lacks, exceeds a page's budget. A quiet account's first page was then empty. | A block in memory costs a quarter of its bytes. | `MarketDataTest.BlocksThatTheIndexLacksLeaveAPageItsRows` |

| CPU ms of one page of the busiest account, p50 and p99 | Linear search | Sorted entries |
|---|---|---|
| Ledger at a random time | 11.6 to 12.3; 23 to 26 | 7.1 to 8.8; 11 to 13 |
| Order history at a random time | 15.2 to 16.1; 29 to 36 | 8.7 to 10.0; 12 to 14 |
| Funding at a random time | 3.5 to 3.7; 8 to 10 | 2.3 to 2.4; 4 to 8 |
| All 400 tickers | 5.4 to 5.8; 7 to 8 | 3.6 to 4.3; 5 to 6 |
| The latest ledger, order history or funding | 0.6 to 4.7; 1 to 10 | The same |

Half of what remains in an old page decodes archived runs, because one block needs its whole run. A time limit for each page would bound its latency on any disk,
but was rejected: the rows would take as long in total, and a page's length would depend on the load.

## The clients

| Finding | Change |
|---|---|
| Both clients decoded each field of a proven page through a generic function, also in the records of other accounts. | Precompiled layouts, and a filter on `account` before decoding |
| Python examined eight children of each tree node. | One getter for each sibling mask |
| TypeScript converted each member's name with a regular expression, for each row. | The names are cached. |
| `furrow history` asked for a poll with each page, and polls are 100 ms apart. | Only the first page polls: 100 funding rows fell from 700 ms to 100, in one run each. |

The first three were measured together, and only TypeScript's tickers isolate the third.

| CPU ms per call | Python before | After | TypeScript before | After |
|---|---|---|---|---|
| An account with 1 position | 1.6 to 1.9 | 1.5 to 2.2 | | |
| With 397 positions | 21 to 22 | 15 to 17 | 19 to 25 | 12 to 16 |
| 3,800 open orders | 165 to 180 | 74 to 95 | 186 to 216 | 67 to 93 |
| 400 tickers | 7.1 to 9.6 | 6.9 to 9.0 | 14 to 16 | 6.3 to 7.0 |

A wrong guess was that the client caused the p99 of 74 to 189 ms: a small account takes 2 ms of its time. An order costs 20 µs because it has a page and about one tree node of its own,
so a large maker needs compiled code or a stream.

## The paused index

A validator still pauses its index above 8 MiB/s of results. Candles need only the market records, but runs without keys would have to be replaced whole by the backfill,
across merges and restarts. A second index for the records alone avoids that, and would take an estimated 1 to 2% of a saturated validator. Neither was built, because a follower always indexes.
