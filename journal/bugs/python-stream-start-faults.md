# A stream without a cursor missed a fill, or never started

Status: current.

The independent, model-run client test found two errors in the search for the block at the time of the call.

- With the client's clock 100 ms ahead, `stream_trades()` missed the fill of an order sent after the call. The search compared block times with the
  local clock. It now uses the median of the nodes' clocks if that is earlier. The proven time still bounds the result from below, so false clocks
  can move the start back only by the latest block's age.
- With a primary endpoint and a stopped standby, the stream never started, because each step needed both to agree. A step now accepts the reachable
  endpoint's answer, as a query does. A proof of each block's time would not suffice, because a skipped height has none.

`test_stream_of_a_client_with_a_fast_clock_starts_at_the_call` and `test_stream_starts_without_the_standby_endpoint` fail without the fix, which adds no request.

A later run of that test set one validator's clock back by 10 ms. A block's time is its leader's clock, so 11 of 41 streams missed the fill. Subtracting the
tolerated skew would replay up to 2 s of old fills. Instead the call now also proves the chain's head in the background, and the stream starts no later than
after that head, or at a result that the client gets meanwhile. The cost is one round of status queries, which streams that are opened together share.
`test_stream_includes_later_blocks_of_a_leader_with_a_slow_clock` fails without the fix.

With a paused standby, a stream that was opened during an outage never started: each refresh of the head waited so long for the standby that the head was old again. That wait no longer counts as age.
`test_stream_starts_while_the_standby_endpoint_is_silent` fails without that.
