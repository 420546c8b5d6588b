# Orders that are current or refused

Status: current.

A maker that quoted at twice its allowance saw quotes execute 15 s after they were signed, without an error. The Python client
resent every refused request for its 20 s lifetime, the oldest first, so the backlog always executed late. An outage did the same.

## Refusals

| Option | Verdict |
|---|---|
| Only shorten the lifetime | Quotes above the rate would all execute just before their expiry, and the caller would learn nothing for 3 s. |
| Fail on the first refusal | The fastest, but one restarting or lying validator would fail orders that the chain can take. |
| Fail on `f + 1` refusals | The rule that the clients already had for invalid requests. Alone, it never fires when fewer endpoints are reachable, and only the oldest request of an account collects refusals concurrently. |
| That, and fail instead of waiting for a retry delay | Chosen. An order gets the immediate failovers and nothing else. |

An order is called refused only if every copy that left the client was refused. Otherwise it may be in a mempool, and the client
waits for the proof or the expiry.

At first, an order that two endpoints had refused went to `f + 1` at once, as an invalid request does. With 4 validators that never
happens. With more, one correct validator accepted the order while another accepted only the cancel-all behind it, and the order rested
although it was reported as refused. A temporarily refused request now goes to one endpoint at a time. The Python client stopped after
four, which can all be faulty, and [now tries `f + 1`](bugs/python-refused-request-executes.md).

A request with a cancel and an order counts as an order, because it is signed as a whole. The example maker therefore sends a
separate cancel-all after a failure.

With the maker above, 72 of 150 requests now fail, and the others execute within 0.1 s of their signature.

### Paused validators

That rule passed its tests with killed validators, and failed with paused ones. A queue avoided the endpoints that had refused it,
which were exactly the live ones, so new orders waited at a silent endpoint until they expired. The Python client now reconnects to
failed endpoints in the background and sends only to responsive ones, as the C++ client does.

| Paused for 15 s, during which 150 orders are signed; one run each | Refused, before | Refused, after | Median time to that refusal |
|---|---|---|---|
| The last 2 of 4 endpoints | 144 | 145 | Under 10 ms |
| The first 2 of 4 | 28 | 130 | Under 10 ms |
| 4 of 10 | 15 | 148 | 10 ms |

The remaining orders of the outage expired, and none executed late.

## Lifetime

3 s was chosen by argument and not by measurement on a wide-area network. The expiry is compared with the time of the block that
includes the order, so it must cover the way to a leader, one or two failed leaders and the client's clock error, but not the three
rounds of the commit. A faulty leader can also advance the block time by `max_clock_skew_ms`, which is 2 s.

## Cancels

Sending a cancel ahead of undecided orders would let them rest after a cancel-all; see [client-failover](client-failover.md). So a new
cancel ends the retry delay, and the whole queue goes out in order at once. An order that is refused again has then been overtaken,
and fails if the cancel names it. A cancel that was itself refused does not end the delay, or cancels during an outage would
resend the queue in a loop.

## Interrupted reads

Ctrl-C ended the caller's wait, but not the task that read the stream, which then took the next fill for nobody. Cancelling that task
still loses an update that it has just taken. The task now puts the update in a buffer of the stream, and the caller takes it from there.
