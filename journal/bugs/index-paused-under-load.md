# Heavy load made a validator's histories unavailable

Status: fixed. Found by `MarketDataTest.TickersStayCompleteUnderHeavyLoad`, a known issue of 0.5.0.

## How it showed

Above about 150,000 orders/s, tickers and candles were incomplete, and a lookup of a closed order reached its read limit.

## Cause

A validator paused its index above 8 MiB/s of results, for a gain that was never measured.

## Fix

The pause is gone. The index thread has the lowest priority of the node.

## Tests

That test, which no longer expects a failure.

## Cost

By the figures in [history-index](../history-index.md), 3% of a core and 4.5 MB/s of writes for each 150,000 orders/s. The effect on the highest order rate was not measured.
