# A ticker counted trades from before its start

Status: fixed. Found by the independent, model-run test `ticker_counts_trades_before_its_start`.

## How it showed

On a pruning node, the figures included a block at `start_ms` - 1.

## Cause

The pruned predecessor of the oldest block can have the same time, so the window started 1 ms later. The records of that hour still included the block, and a record cannot be split.

## Fix

An incomplete window starts at its first whole minute, and is read again from there.

## Tests

`TickerTest.IncompleteWindowCountsOnlyTheTradesFromItsStart`.

## Cost

An incomplete ticker takes two scans, and omits up to a minute of retained trades.
