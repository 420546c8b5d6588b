# `replay` reported a reordering that the chain did not have

Status: fixed. Found by the independent, model-run client test.

## How it showed

After a connection reset, it stopped with "line N committed before line N - 1".

## Cause

It took the order of arrival for the order within a block.

## Fix

It uses the proven page index and the receipt's index in that page.

## Tests

`test_replay_accepts_the_results_of_a_block_in_any_order` in `tests/process/test_client_command_faults.py`.

## Cost

One increment for each receipt.
