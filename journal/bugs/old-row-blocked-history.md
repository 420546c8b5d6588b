# One row blocked an account's older history

Status: fixed. Found by the independent, model-run tests `amended_order_blocks_order_history` and `listed_market_blocks_funding_history`.

## How it showed

The page that reached an order with 2,300 amendments, or 70 at the daily load, was `history_unavailable` on every node, and no cursor passed it. So was a listed market's first funding payment on a chain with over 2,000 intervals.

## Cause

A row had a budget of 16 MiB, but no bound on its work. An order's row read every block that amended or reduced it. A payment looked for the market's previous funding in every earlier interval. A busy account whose 28 bits of a position's fingerprint collided with another's had the same effect on that one's rows.

## Fix

A row reads a constant number of indexed blocks, and only unindexed ones can make it fail. [history-rows](../history-rows.md) has the design.

## Tests

`HistoryCostTest`, with fingerprints of 64 bits and of 1 bit.

## Cost

The index has format 3, and is rebuilt in the background at the first start. It gains an entry for each account and a record for each order and block with a reduction, and a record has 72 bytes instead of 56.
