# `replay` omitted the fills of rows that a block's limits rejected

Status: fixed. Found by the independent, model-run client test.

## How it showed

Of 200 valid `fill_or_kill` rows, many were rejected, as were rows after a large `cancel_all`. Their fills were missing, and the exit code was 0.

## Cause

The command detected the work limit only by a truncated order. A `fill_or_kill` order reports it as `fill_or_kill_unfilled`, like a lack of liquidity.

## Fix

A request with a `fill_or_kill` row waits for all earlier commits, so it finds the block's work unused. After an unfinished `cancel_all`, any `cancel_all_in_progress`, `match_limit` or `fill_or_kill_unfilled` fails the command. The first version checked only the first of these, and the next independent test lost other accounts' fills. Estimating the used work was rejected, because rejected orders do not report theirs.

## Tests

`test_work_limit_of_a_block_rejects_no_fill_or_kill_row` and `test_replay_fails_if_an_unfinished_cancel_all_rejects_a_row`.

## Cost

Each request with a `fill_or_kill` row takes one commit latency.
