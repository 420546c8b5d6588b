# The cost of a history's row

Status: current.

## The problem

Paging is resumable between rows, but not within one. Three searches within a row had no bound: an order's amendments and reductions, a market's previous funding, and the blocks of a colliding key. Each could exceed the query's 16 MiB for good. On a pruning node, the backward searches also ended in blocks that could not change the answer.

## Options

None of the rejected options was built, so their figures are estimates.

| Problem | Option | Verdict |
|---|---|---|
| Any | A cursor that resumes within a row | The status of an order has no cursor, and a row would still cost 280 kB for each amendment at the daily load. |
| Amendments | Separate keys for the closing and the amendments | Chosen. Only the last amendment matters, and there are no more entries than before. |
| Reductions | One mergeable record for each order and run, which an amendment resets | No event says that an order is reduce-only, so every amended order would need 56 bytes instead of 8. |
| Reductions | A record for each order and block | Chosen. A page of the index holds 56 of them. |
| Previous funding | Search the market's records without a limit | A listed market's search still ends in pruned blocks. |
| Previous funding | The rate times the last mark price | Chosen for when the previous interval has no record. A market that was stale or not listed then has had a mark price event since. |
| Position | After the previous fill | It is usually pruned, and absence from a market needs the whole chain. Kept for when a later block is missing or not indexed. |
| Position | Before the next fill, or the current one | Chosen. It needs only blocks after the row. |
| Collisions | Entries of 128 bits | Twice the index. |
| Collisions | Exact fingerprints of positions, and no charge for a false candidate | Chosen. 27 bits permute the account ids, and one bit separates positions from the other keys, which keep 39. |

The work that a false candidate causes has no limit. Only the secret seed and a probability of 2^-39 for each pair of keys bound it.

## Measurement

Four validators of 0.5.0 ran `furrow bench` for 20 s at 1,000 orders/s, with 50 accounts, 12 markets and funding every 1.5 s. The new code then opened the same directories, and rebuilt the index.
Both listed every account's statements. This is one warm run each, on three cores of a machine with a load of 79, so the times show only the order of magnitude.

| Query | Rows | 0.5.0 | New | Equal |
|---|---|---|---|---|
| Funding | 5,993 | 0.36 s | 0.32 s | All |
| Ledger | 7,301 | 0.13 s | 0.12 s | All |
| Order history | 12,447 | 0.81 s | 1.06 s | 25 accounts differed. In the four examined, the first difference was an order that expired between the readings. An earlier run had 12,486 equal rows. |
| Order status | 530 | 0.44 s | 0.26 s | All |

## Wrong guesses

- The first test of amendments had 40 blocks, and passed without the fix: the earlier pages had put those blocks into the cache, where they cost 8 KiB each. It needs over 2,048.
- A key for the account's first event looked free. A test whose 80,000 events all had the number 1 filled the runs with it, so equal neighbours are now dropped.

## What remains

A search of the index reads about two pages of each run that it crosses, and a run has up to 4,096 s of blocks. A page far in the past, and the last page of a history, therefore take longer on an older chain, but cannot fail for it.
The average price of an order still reads a block or two for each replaced order that had fills, and is `null` beyond the budget.
