# A liquidation behind cancelled orders delayed all mark prices

Status: fixed in rules version 6. Found by the independent, model-run test `cancelled_orders_freeze_other_markets`.

## How it showed

It rested 1,000,000 bids of $10 in one market, and cancelled them as a position of $10,000 there became liquidatable. Another market's mark price followed a fall of 8% after 16 blocks
and 3.5 s, against 0.1 s in release 0.5.0, and that market was paused as `mark_lagging`. The bids cost no fee.

## Cause

A block [detaches at most 50,000 cancelled orders](one-order-detached-millions.md), plus each market's share. At a further one, the liquidation ended the block's budget, because live orders may follow.
All markets share one pass, and no mark price moves before it has ended.

## Fix

The liquidation still waits, but may delay a step for only two blocks. Then it takes the book for empty, as a taker must, and deleverages. The count restarts once all mark prices are current, so
neither many accounts nor many steps lengthen the delay.

Three guarantees meet here: a block's work is bounded, prices follow within a second, and no mark price moves while an account lacks its maintenance margin. With enough skipped orders,
all three hold only if the liquidation ends without the book.

| Option | Verdict |
|---|---|
| Deleverage at once | The earlier bug: 120,000 cancelled bids closed an uninvolved position ahead of a live bid. Three blocks pass at least 150,000 |
| Detach without a limit | It stalls the block |
| Put the account on the waiting list while its equity covers the next step | Built first, as commit 353607f9. The other mark price followed in 37 ms, nobody was deleveraged, and no equity became negative. But the checker's `solvency` verdict failed on that run: steps began with an account below its maintenance margin |
| Leave the account's markets out of the steps | It breaks that guarantee too. An attacker holds a position in every market, and unequal steps break hedges |

The wrong guess was that the pass only has to keep equities from becoming negative. The C++ tests did not object, because their solvency auditor never meets an empty detach budget.

## Tests

`TriggerOrderTest.LiquidationBehindSkippedOrdersDelaysNoOtherMarketsMarkPrice`, which was an expected failure, and `EachLiquidationBehindSkippedOrdersDelaysTheMarkPricesForAtMostTwoBlocks`. Both reference models follow the rule.

## Cost

Mark prices can still lag for two blocks, which is 0.5 s at the fixed cadence. Behind more than 150,000 skipped orders, a position is deleveraged although a live order may follow them. One byte of the globals.
