# Exchange data structures and prefetching

Status: partly superseded by [stepped-marks](stepped-marks.md).

Positions are no longer ranked. The containers of accounts and orders, and their prefetching, remain.

## Problem

The target is about 1 µs per action with 1 million accounts and 2 million resting orders, in under 400 MiB. Every byte of
state has to be in the layered store, where the first write to a hashed page in a block costs a copy and a hash. The
first working version took 2.4 to 3.8 µs per action. Its profile showed stalls on dependent loads and almost no
arithmetic: a dependent miss costs about 240 ns on this virtual machine.

## Choices made before measuring

These alternatives were compared on paper only.

| Question | Choice | Rejected |
|---|---|---|
| Where queue links live | In a derived table. A replace that loses priority gets a new order id, so sorting by id rebuilds every queue, and a place or cancel dirties two hashed pages: the order and the account. | Links inside the hashed order: 4 to 6 hashed pages per action. |
| Index by client order id | B+ trees keyed by (account, id), one per 64 accounts. The same index gives cancel-all and a paging cursor that survives the removal of its order. | A hash index plus a list per account: more scattered writes and no stable cursor. One tree per account: 256 B for each small account. One global tree: 6 levels for everyone. |
| Index by order id and by key | Seeded linear hashing, one bucket split per insertion. Runs of 64 ids get adjacent buckets. | A table that doubles: a pause of about 120 ms at 2 million entries. |

## Method

`exchange_benchmark`, 100,000 actions per block, 10 per request, CPU time of the exchange and its store. The 32-core
machine was shared, with a load average between 40 and 330, and the same binary varied by 1.6x between runs. Running
the variants at the same time on different cores was not enough: it ranked them differently in each round. Running them
at the same time **pinned to one core** gave ratios that repeat within about 1% in most comparisons, at
inflated absolute times. Rows below use that method unless they say otherwise; each pair of numbers is one round.

| Change | Before, after (ns per action) | Own gain |
|---|---|---|
| Batch prefetch: follow the lookups of 128 actions one step at a time (measured last, by removing it) | 2901, 2073; 3217, 2028; 3267, 1550 | 29 to 53% |
| Node search in 2 steps of 3 comparisons instead of 16 comparisons | 2054, 2027; 1865, 1813 | 1 to 3% |
| Fill the left sibling before splitting a node | 2027, 1981; 1813, 1786 | 2%, and 22 MiB |
| One record for an order's queue links and hash chain link | 1981, 1875; 1786, 1667 | 6%, and 27 MiB |
| Prefetch the next free slot, emptied price levels and the predicted new rank of a position | 1592, 1471; 1334, 1255 | 7% |
| Batches of 64 actions instead of 128 (not kept) | 1471, 1511; 1255, 1304 | -3% |
| Derived tables updated in place with an undo log (a change in `src/exchange/state`) | 1172, 922; 1413, 1068 | 23% |
| Tree nodes of 15 entries, which fit 4 cache lines with the store's link | 922, 890; 1068, 957 | 3 to 10%, and 19 MiB |

Prefetching in the rebuild of the indexes cut a snapshot restore from 3.7 s to 2.2 s (one run each, different cores).

## Wrong guesses

- The node search looked like the bottleneck, with 30% of the samples in tree functions. Cutting its comparisons by
  more than half gained 2%: the samples were cache and TLB misses, attributed to the first comparison.
- Splitting a leaf at the end of an account's entries was meant to give full leaves for ascending ids. They were 53%
  full, because ids ascend within gaps, not only at the end. Filling the left sibling needs no guess about the pattern.
- A prefetch is not free: 8% of the time was in the prefetch instructions for the destination of page copies, probably
  waiting for page-table walks. The store now allocates page versions in ascending address order, and that share is 1.5%.

## Result

Three runs, on different cores, load average 180 to 340. Hashing, decoding and the duplicate filter are not included.

| Actions per block | Per request | Resting orders | ns per action | Hashed pages per action | State with in-flight blocks, MiB |
|---|---|---|---|---|---|
| 5,000 | 1 | 2 million | 1293, 1343, 1628 | 0.88 | 356 |
| 100,000 | 1 | 2 million | 1244, 1687, 1714 | 0.62 | 484 |
| 100,000 | 10 | 2 million | 924, 1123, 1172 | 0.42 | 445 |
| 250,000 | 10 | 2 million | 921, 1053, 1380 | 0.38 | 552 |
| 100,000 | 10 | 20 million | 1210, 1287, 1353 | 0.43 | 2,131 |
| 100,000 | 10 | 2 million, 80% in one market | 820, 1040, 1217 | 0.40 | 409 |

What remains is spread evenly. Not tried: reusing the path of the duplicate check for the insertion (estimated 3%),
prefetching beyond a taker's first fill, and prefetching for `cancel_order_by_id` and deposits.
[executor-speed.md](executor-speed.md) continues from here.
