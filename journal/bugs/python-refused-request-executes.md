# The Python client reported requests as refused that then executed

Status: superseded by [python-sessions.md](../python-sessions.md).

The independent, model-run client test paused one validator while the next accepted only cancels. A transfer and an order raised
`RequestRefusedError`, and executed when the first validator resumed. Four code paths ended a request as refused, and two of them did not check for
copies without an answer.

One function now reports a refusal, and only if every copy that was sent has been refused. Otherwise the client stops sending and waits for the proof
or the expiry. The same search found four more cases:

- A request that was restored from a file, or submitted again after `OutcomeUnknownError`, has copies that this client does not know. Only a request
  fresh from signing can be refused.
- One endpoint's refusal ended an overtaken request, and four ended an order. It now takes `f + 1`, or all that the client can reach.
- A request that moves collateral is not refused for a temporary cause before its expiry, because a repeated payment cannot be undone.
- A skipped withdrawal was resent after a later one had committed. Early commits now count as overtaking.

## A faulty validator that keeps what it refuses

A signed request is valid until its expiry, so only `f + 1` reports of `expired` make a refusal final.

| Option | Verdict |
|---|---|
| Cancel the refused order, and report it after that commit | The order can have executed just before the cancel, and an overloaded chain gets more requests |
| Always wait for the expiry | A chain without a quorum reports none, so no order would be refused in an outage. A mistyped key would fail after 20 s |
| Also ask for the status before each order, and refuse it unsent in an outage | One more round trip for every order after a pause |
| Wait unless every refusal is for invalid input or from a node without commits | Chosen at first, in Python and in the commands |

An order that is refused as `rate_limited`, `overloaded` or `disk_full` therefore fails after 3 s instead of at once. `bench` counts refusals as before.
`test_order_that_all_endpoints_refuse_cannot_execute` and `test_order_is_reported_as_refused_only_after_its_expiry` fail without the fix.

The independent, model-run test of this fix found four side effects of the wait. `market_maker.py` left its old quotes for 3.8 s, and now cancels at the first refusal. Refused orders
kept their unit of `max_in_flight_requests`. The retry time ignored the wait. With one of two endpoints down, a refused order ends as unknown. That stays: accepting the reports of all reachable endpoints let one faulty endpoint call a resting order refused.

### Outages and unknown accounts

That left a faulty validator free to execute an order once a short outage had ended, or a withdrawal once the account was funded. Both clients now wait for the expiry in these cases too.
Nodes without commits report no expiry, so that wait ends 1 s after it by the client's clock. With only this change, the two tests of refusals without a quorum failed: each order took its whole lifetime.
An order is therefore not sent to a node whose status shows the outage, which makes its refusal immediate and final. Python asks only after a sign of an outage, so its first order in one takes 4 s.
`furrow order place` always asks, which costs two round trips, and 250 ms if the first endpoint is paused. A request without orders from a key without an account fails after 20 s instead of 1 s.

Three cases have no fix, short of never reporting the refusal:

- The client's only endpoint is faulty. It can send the same answers as a correct one that refuses, at any time, while it forwards the request. `test_order_that_the_only_endpoint_refuses_cannot_execute` is expected to fail.
- The client's correct endpoints are cut off from a live chain, and a faulty one is not. The client sees exactly what it sees in a halt, in which orders must be refused.
- `expiry_too_late`. The request becomes valid at an arbitrarily distant time, and nothing can revoke a signature.

`RequestRefusedError` therefore remains a subclass of `OutcomeUnknownError`.

## Tests and cost

`test_python_outcomes.py` has each case. `test_python_random_requests.py` sends random requests through this client and `furrow order` under refusals,
skips, held copies and resets, and compares each report with the chain. Without the fix, the Python client fails all three seeds.

A request that may be held ends after its lifetime instead of at once. A refused order visits up to `f + 1` endpoints instead of four, one round trip
each. Without a quorum of 31 validators on four shared cores, the median refusal took 12 to 25 ms in three runs, against 9 to 23 ms.
