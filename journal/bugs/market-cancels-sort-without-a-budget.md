# Cancels of one market sort many accounts' orders in one block

Status: open. Found by reading the code, and confirmed by `SortingWorkTest.CancelsOfAnEmptyMarketSortABoundedNumberOfOrdersInABlock`.

**Symptom.** The processor time of one block with a `cancel_all_in_market` of an empty market from each account, in a single run of the exchange alone on a saturated machine:

| Accounts | Orders of each in another market | First time | Second time |
|---|---|---|---|
| 1 | 1,000,000 | 18 ms | 0.04 ms |
| 20 | 49,000 | 578 ms | 0.08 ms |

**Cause.** The action sorts its account's unsorted orders by market. The guess that it reads all orders was wrong: an account has at most 49,152 unsorted ones, and each is sorted once. But no budget bounds the sum over a block's accounts.

**Options, none attempted.** The work budget cannot charge the sorting, because which orders are sorted is derived state and differs after a restore. A lower limit, or sorting in the background, costs the throughput that [the unsorted list](../flat-rules.md) gains.

**Cost.** The test needs a count of the sorted orders, which is one addition for each batch.
