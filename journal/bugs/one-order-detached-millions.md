# One order stopped commits for 6 s

Status: current.

## Problem

The independent, model-run overload test let the dead man's switches of 4 million bids pass at once, and sold $10 into them. No block committed for 3 to 6 s, and each validator grew by 800 MiB.

## Cause

Each order is detached only once, so [its placement was taken to have paid](../sessions.md#skipping-them). That bounds the total, but not one block. The funding sample detached without a limit too.

## Fix

In rules version 6, a block detaches 50,000 orders from a pool, plus as many in equal shares for the markets. A further one stops matching, and the next block continues behind the detached ones.
A sample detaches nothing, and counts skipped orders among its 2,000.

| Option | Verdict |
|---|---|
| Charge the action's work | 16,000 cancelled orders would stop a taker again. Liquidations and samples have no such budget |
| Free units for each action | Small orders in one block add up to the same stall |
| One pool | Cancelled orders in one market would stop the takers and liquidations of all |
| A budget in proportion to time | After 5 ms, a taker would not pass an ordinary maker's cancel-all |

At first a trigger order and a liquidation took the end of that budget for an empty book. An independent, model-run test of the fix cancelled 120,000 bids ahead of a live one: a stop-loss filled nothing and moved its
trigger price, and a liquidation deleveraged 20,000 lots of an uninvolved account. Now the trigger order stays due and its market waits for the next block, and the liquidation ends the block's liquidation budget.
It cannot be skipped instead, because no mark price may move before the pass has ended. Two attempts to limit that wait [failed](blocked-liquidation-delays-all-marks.md).

## Tests and cost

`BulkCancelTest.BlockDetachesALimitedNumberAndLaterBlocksContinue` and `CancelledOrdersOfOneMarketDoNotStopTheTakersOfAnother`, and `TriggerOrderTest.FiringAndLiquidationWaitForALiveBidBehindSkippedOrders`. Both reference models follow the rule, and the C++ one is compared with pools of 0 to 20.

In the original case, the slowest of another trader's 100 orders now takes 0.06 to 0.12 s in three runs, and a validator grows by at most 140 MiB.

Behind more than 50,000 skipped orders, a taker gets `match_limit` and must retry, and a liquidation delays all mark prices by a block for each 50,000. 4 million take at most 80 blocks with a taker, or 20 s without.
