# The TypeScript client withheld cancels

Independent, model-run tests and a review found five faults of one design: all requests used a single connection, which any failure closed.

| Fault | Before | After |
|---|---|---|
| A connection needed a proof under 3 s old | During a leader stall, a later taker filled the order | The cancel executes first |
| Endpoints were tried one by one | Behind 24 that drop requests, a cancel failed after 60 s | It commits after 6.5 to 13 s with 100 validators on those cores, and after 2 s behind 33 with four |
| The only reader awaited epoch proofs for a false certificate | An order expired after 3 s | It commits after 0.35 s |
| Each refusal reconnected, copied all requests and ignored `retryAfterMs` | 105 connections for one refused order | One for each endpoint that is asked, and one copy of each accepted request |
| `after` visited every pending cancel, and nothing was sent until all were signed | 19,000 cancels: the first after 15 s | The first after 0.8 s, and the last after 3.3 s |

The client now has the Python client's structure: a pool with one reader for each connection, and the [rule for cancels](../cancel-rule.md). Times are from loopback, on three shared cores.
The comparison showed two more differences. A payment keeps its `after`, so the request that it names needs a no-op once its cancels are over. And the client sent nothing through a node that
is catching up, which proves no recent block; `test_cancels_through_lagging_node.py` now runs that case with all three clients.

`cancels.test.js` and the test of a long backlog in `session.test.js` fail without the fix. The scenarios of `test_request_order.py` and `test_stalled_cancels.py` now run against this client too.
The cost is that a connection stays open for 10 s after its last use. In 18 alternating bursts each, 5,000 orders took 0.50 to 0.93 s before, and 0.62 to 0.94 s after.
