# One false endpoint hid fills, or hung a Python stream or query

Status: current.

The independent, model-run client test found five ways.

| The endpoint sent | Cause | Fix |
|---|---|---|
| A high `last_sequence` | The cursor skipped proven events up to it | Accounts are [confirmed](python-unconfirmed-state.md), and the audit raises `StreamError` for a cursor that is ahead |
| A `Content-Length` of 5,000 digits | aiohttp's `ValueError` ended the audit task unobserved | Any exception of a response is that endpoint's failure, and a failed audit ends the stream |
| A pending frame over the buffer's size | The stream subscribed there again, with new timers | Each endpoint is used once per round until the stream is current |
| Empty pages without an end | Each page had its own timeout | Cursors start at a proven height, and one timeout covers the search for a block |
| A book change in an event stream | The allowance for unproven book heights applied | It applies only to book streams |

Counting a full buffer as the endpoint's failure was rejected, because a slow reader would then demote the endpoint that carries its orders. A slow
reader now changes its own endpoint instead, at the cost of a connection.

`test_python_stream_faults.py` and `test_endless_empty_pages_do_not_hang_market_history` have each case, and fail without the fix.
