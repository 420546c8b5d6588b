# `publish-prices` dated old prices from the end of its own pause

Status: fixed. Found by the independent, model-run client test.

## How it showed

Two of three publishers were paused for 80 s. When they resumed, prices that were over 65 s old reactivated a stale market, and orders filled. An input that stalled within a line also withheld the complete lines before it, and the next line was then dated from the start of the stall.

## Cause

The command assumed that it wakes up when input arrives, and that any available byte begins a complete line.

## Fix

It polls its input every 50 ms, and dates each line from when the input was last seen empty before the line's first byte. It reads only what is available. After a backlog that may have filled the pipe, it waits 50 ms for the line that the blocked writer holds. A delay inside the feed remains invisible, because lines carry no time.

## Tests

`test_publisher_dates_a_line_from_before_its_own_pause` and `test_publisher_sends_the_lines_before_an_incomplete_one` in `tests/process/test_client_command_faults.py`.

## Cost

A backlog of 4 KiB or more is published 50 ms later.
