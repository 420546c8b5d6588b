# Pruning hid history that was retained

Status: fixed. Found by the independent, model-run tests `pruning_hides_retained_funding_history` and `ledger_of_new_account_fails_on_pruning_nodes`.

## How it showed

On a node that had pruned any block, no account had a funding history without `market`, and every statement of a new account ended in `history_unavailable`.

## Cause

Each search ran backwards until the genesis, also for a market that the account had never traded, and past the account's first event.

## Fix

A search that reaches a missing block is complete if the account's event number 1 is above it. A payment takes its position from the next fill or the current state, and its amount from the mark price if the previous interval is gone. See [history-rows](../history-rows.md).

## Tests

`HistoryCostTest.NewAccountHasCompleteHistoriesOnAPruningNode`, `PositionWhoseFillIsPrunedHasItsRetainedPayments` and `LaterGapHidesNoEarlierPayment`.

## Cost

One index search and one block read on the page that reaches the missing block.
