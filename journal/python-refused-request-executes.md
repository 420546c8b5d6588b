# The Python client reported requests as refused that then executed

Status: current.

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
| Wait unless every refusal is for invalid input or from a node without commits | Chosen, in Python and in the commands |

An order that is refused as `rate_limited`, `overloaded` or `disk_full` therefore fails after 3 s instead of at once. `bench` counts refusals as before.
`test_order_that_all_endpoints_refuse_cannot_execute` and `test_order_is_reported_as_refused_only_after_its_expiry` fail without the fix.

The independent, model-run test of this fix found four side effects of the wait. `market_maker.py` left its old quotes for 3.8 s, and now cancels at the first refusal. Refused orders
kept their unit of `max_in_flight_requests`. The retry time ignored the wait. With one of two endpoints down, a refused order ends as unknown. That stays: accepting the reports of all reachable endpoints let one faulty endpoint call a resting order refused.

A refusal can still be wrong if a faulty endpoint keeps the request while a correct one truly sees no commits, and the chain commits within the request's lifetime.
The same holds if `unknown_account` or `expiry_too_late` stops being true before the expiry. The case `no_quorum-no_quorum` of the first test is expected to fail.

## Tests and cost

`test_python_outcomes.py` has each case. `test_python_random_requests.py` sends random requests through this client and `furrow order` under refusals,
skips, held copies and resets, and compares each report with the chain. Without the fix, the Python client fails all three seeds.

A request that may be held ends after its lifetime instead of at once. A refused order visits up to `f + 1` endpoints instead of four, one round trip
each. Without a quorum of 31 validators on four shared cores, the median refusal took 12 to 25 ms in three runs, against 9 to 23 ms.
