# `replay` omitted the fills of rows that a block's limits rejected

Status: fixed. Found by the independent, model-run client test.

## How it showed

Of 200 valid `fill_or_kill` rows, many were rejected, as were rows after a large `cancel_all`. Their fills were missing, and the exit code was 0.

## Cause

The command detected the work limit only by a truncated order. A `fill_or_kill` order reports it as `fill_or_kill_unfilled`, like a lack of liquidity.

## Fix

A request with a `fill_or_kill` row waits for all earlier commits, so it finds the block's work unused. A large `cancel_all` is repeated until it has finished. If a smaller one is unfinished, any rejection that it may have caused fails the command. Two earlier versions only detected such rejections, and further independent tests showed both lost fills and false failures. Estimating the used work was rejected, because rejected orders do not report theirs.

## Tests

`test_work_limit_of_a_block_rejects_no_fill_or_kill_row` and `test_cancel_all_beyond_the_work_limit_affects_no_later_row`.

## Cost

Each request with a `fill_or_kill` row takes one commit latency.
