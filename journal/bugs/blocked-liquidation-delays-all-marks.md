# A liquidation behind cancelled orders delays all mark prices

Status: open, in rules version 6.

## Problem

An independent, model-run test rested 1,000,000 bids of $10 in one market, and cancelled them as a position of $10,000 there became liquidatable. Another market's mark price followed a fall of 8% after 16 blocks
and 3.5 s, against 0.1 s in release 0.5.0, and that market was paused as `mark_lagging`. The bids cost no fee.

## Cause

A block [detaches at most 50,000 cancelled orders](one-order-detached-millions.md), plus each market's share. At `Crossing::blocked`, `Liquidator::close_lots` ends the block's liquidation budget, because live orders may follow.
All markets share one pass, and no mark price moves before it has ended.

## Design to try

List the blocked account with the waiting accounts, and let the pass continue. Until its liquidation ends, a step leaves out the markets in which it has a position, so its equity cannot fall. The other markets move.
An attacker could still hold a position in every market, so the wait also needs a limit in block time, after which the liquidation deleverages. The step fraction, the waiting accounts and both reference models change.

Deleveraging at once was the earlier bug: it closed an uninvolved account's position ahead of a live bid. Detaching without a limit stalls the block itself.

## Test

`TriggerOrderTest.LiquidationBehindSkippedOrdersDelaysNoOtherMarketsMarkPrice` is an expected failure.
