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
- A request that moves collateral is never refused for a temporary cause, because a repeated payment cannot be undone.
- A skipped withdrawal was resent after a later one had committed. Early commits now count as overtaking.

## What remains

A faulty validator can refuse an order, keep it and propose it. A signed request is valid until its expiry, so only an `expired` report is final, and
a chain without a quorum gives none. Waiting for it would mean that no order is refused during an outage. The same holds for any request after
`unknown_account` or `expiry_too_late` from `f + 1` endpoints, if it becomes valid before its expiry.
`test_order_that_all_endpoints_refuse_cannot_execute` is expected to fail.

## Tests and cost

`test_python_outcomes.py` has each case. `test_python_random_requests.py` sends random requests through this client and `furrow order` under refusals,
skips, held copies and resets, and compares each report with the chain. Without the fix, the Python client fails all three seeds.

A request that may be held ends after its lifetime instead of at once. A refused order visits up to `f + 1` endpoints instead of four, one round trip
each. Without a quorum of 31 validators on four shared cores, the median refusal took 12 to 25 ms in three runs, against 9 to 23 ms.
