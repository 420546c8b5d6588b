# The gateway's signature queue held requests for seconds

Status: current.

`furrow bench` showed it at five times the capacity of four validators with libsodium, on four cores of a saturated machine. The mempool committed within 0.8 s, but the busiest gateway took 4 s to answer, so its clients timed out and resent.

The gateway refused only once a connection's oldest request had waited 250 ms. By then the queue held 250 ms of the offered load, which is many times that in work, and it refilled the same way each time.

`ThroughputBudget` now measures what the workers finish in 250 ms of continuous backlog. Beyond that, a connection with more than an equal share is refused at once. `ThroughputBudgetTest` checks the rule; no test has a slow verifier behind a real gateway.

| One run each, 500,000 orders | Committed a second | Skipped or expired | p50 / p99, ms | Resends |
|---|---|---|---|---|
| Before | 15,291, much of it after the load had ended | 1,031 | 2,460 / 7,170 | 32,538 |
| After | 9,451 | 0 | 1,344 / 2,200 | 0 |

Results arrived at about 10,000 a second before and 8,000 after, on a machine whose other load varied. The first 250 ms of a flood still queue in full, up to `gateway.max_unverified_bytes`.
