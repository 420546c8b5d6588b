# A liquidation behind cancelled orders delayed all mark prices

Status: fixed in rules version 6. Found by the independent, model-run test `cancelled_orders_freeze_other_markets`.

## How it showed

It rested 1,000,000 bids of $10 in one market, and cancelled them as a position of $10,000 there became liquidatable. Another market's mark price followed a fall of 8% after 16 blocks
and 3.5 s, against 0.1 s in release 0.5.0, and that market was paused as `mark_lagging`. The bids cost no fee.

## Cause

A block [detaches at most 50,000 cancelled orders](one-order-detached-millions.md), plus each market's share. At a further one, the liquidation ended the block's budget, because live orders may follow.
All markets share one pass, and no mark price moves before it has ended.

## Fix

The pass only has to ensure that no step makes an equity negative. So a blocked account joins the waiting list, like a hedge that awaits a gain, and the steps continue while its equity covers the next one.
If it does not, the account is deleveraged. Each later block starts a pass, until the liquidation reaches the book.

| Option | Verdict |
|---|---|
| Deleverage at once | The earlier bug: it closed an uninvolved position ahead of a live bid |
| Detach without a limit | It stalls the block |
| Leave the account's markets out of the steps | An attacker holds a position in every market, and unequal steps break hedges |
| Also limit that wait in time | It needs a deadline in the state, and still pauses the markets until then |

## Tests

`TriggerOrderTest.LiquidationBehindSkippedOrdersDelaysNoOtherMarketsMarkPrice`, which was an expected failure, and `LiquidationWaitsBehindSkippedOrdersOnlyWhileItsEquityLasts`. Both reference models follow the rule.

## Cost

An account that loses its whole maintenance margin while it is blocked is deleveraged, although a live order may lie behind the skipped ones. Funding waits for the list, and each block has one pass until then.
Other liquidations test one counter more.
