# A liquidation behind cancelled orders delayed all mark prices

Status: open, in rules version 6. Found by the independent, model-run test `cancelled_orders_freeze_other_markets`.

## How it showed

It rested 1,000,000 bids of $10 in one market, and cancelled them as a position of $10,000 there became liquidatable. Another market's mark price followed a fall of 8% after 16 blocks
and 3.5 s, against 0.1 s in release 0.5.0, and that market was paused as `mark_lagging`. The bids cost no fee.

## Cause

A block [detaches at most 50,000 cancelled orders](one-order-detached-millions.md), plus each market's share. At a further one, the liquidation ended the block's budget, because live orders may follow.
All markets share one pass, and no mark price moves before it has ended.

## Two fixes failed

Three guarantees meet here: a block's work is bounded, prices follow within a second, and no mark price moves while an account lacks its maintenance margin. While the only way to a live order is past each skipped one,
all three hold only if the liquidation ends without the book. That takes a third party's position, which is worse than the delay. So the liquidation waits, as it did before both attempts.

| Option | Verdict |
|---|---|
| Deleverage at once | The earlier bug: 120,000 cancelled bids closed an uninvolved position ahead of a live bid |
| Detach without a limit | It stalls the block, and so delays the mark prices too |
| Put the account on the waiting list while its equity covers the next step | Built first, as commit 353607f9. The other mark price followed in 37 ms, nobody was deleveraged, and no equity became negative. But the checker's `solvency` verdict failed on that run: steps began with an account below its maintenance margin |
| Wait for two blocks, then deleverage | Built second, as commit 69816306, and reverted. The independent, model-run test `cancelled_orders_force_deleveraging_in_another_market` used up both blocks and the pool with 200,000 cancelled bids in one of 400 markets. Behind 500 in another market, $200,000 of an uninvolved position were then closed ahead of a live bid, and the liquidated trader lost $1,000 instead of $2,397 |
| Count those two blocks, and keep a pool, for each market | Not built. The delays or the work of 400 markets add up, and 150,000 bids, which cost no fee, still force deleveraging |
| Leave the account's markets out of the steps | It breaks the margin guarantee too. An attacker holds a position in every market, and unequal steps break hedges |

The first wrong guess was that the pass only has to keep equities from becoming negative. The C++ tests did not object, because their solvency auditor never meets an empty detach budget.
The second was that deleveraging would need 150,000 skipped orders in the liquidation's own market. The count and the pool were shared, so it needed one more than that market's share of 125.

## Design to try

Find the best live order without visiting the skipped ones. A bulk cancel is a watermark and an expiry is a time, so that needs an index of each book side by account and by expiry, which every placement would pay for.
Orders that expire at different times, in many accounts, would still need a bound.

## Tests

`TriggerOrderTest.LiquidationBehindSkippedOrdersDelaysNoOtherMarketsMarkPrice` is an expected failure. `SkippedOrdersInTwoMarketsForceNoDeleveragingWhileAMarkPriceLags` fails with the second attempt.
