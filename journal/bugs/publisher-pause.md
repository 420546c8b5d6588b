# `publish-prices` dated old prices from the end of its own pause

Status: fixed. Found by the independent, model-run client test.

## How it showed

Two of three publishers were paused for 80 s. When they resumed, prices that were over 65 s old reactivated a stale market, and orders filled. An input that stalled within a line also withheld the complete lines before it, and the next line was then dated from the start of the stall.

## Cause

The command assumed that it wakes up when input arrives, and that any available byte begins a complete line.

## Fix

It polls its input every 50 ms, and dates each line from when the input was last seen empty before the line's first byte. It reads only what is available. A backlog of 5 s and 4 KiB may have blocked the feed, so the lines of the next 5 s keep its date. A delay inside the feed remains invisible, because lines carry no time.

The next independent test broke the first version twice. It read a backlog for only 100 ms and dated the rest as current, and a read error dropped the lines before it. Reading until the input is empty was rejected, because a feed that never pauses would then never be current.
The second version read for up to 5 s before it published, and a further test saw a market stay at its old price for that long after an outage.
In the third, repeated faults passed one date on until the market was stale, so each backlog now has its own.

A feed that needs over 5 s to deliver its queued lines still gets the rest dated as current. That case of `test_publisher_dates_a_long_backlog_from_before_its_own_pause` is expected to fail.

## Tests

`test_publisher_dates_*` and `test_publisher_sends_*` in `tests/process/test_client_command_faults.py`.

## Cost

After a pause of about `max_oracle_age_ms` or more, a market stays stale for 5 s longer.
