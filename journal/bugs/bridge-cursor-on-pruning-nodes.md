# The example bridge stopped paying after the loss of its cursor

Status: fixed. Found by the independent, model-run test `bridge_stops_paying_after_cursor_loss_on_pruning_nodes`.

## How it showed

Without its cursor file, the bridge exited at every start once the nodes had pruned the first withdrawal, and paid no later one.

## Cause

It started again at withdrawal 1, which no node could prove.

## Fix

It pays in the order of the ids, so it resumes after the highest id that the paying system has. The stream still proves that no later id is missing.

## Tests

`test_bridge_without_its_cursor_resumes_after_a_pruned_payment`.

## Cost

One scan of the paid references at such a start.
