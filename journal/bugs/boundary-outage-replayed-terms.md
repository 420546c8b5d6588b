# After an outage at an epoch's boundary, every term of the outage timed out again

Found by a test of real processes, `partition_at_boundary_replays_terms`, and by `furrow-sim --scenario epochs --validators 4 --first-seed 42000716`.

**Symptom.** With round trips of 200 ms, the first order committed 12 s after a partition of 25 s, and 26 s after one of 60 s. In the simulator's seed, four such terms lay between two terms of a slow faulty leader.

**Cause.** The next epoch starts just above the closing block, but validators abstain up to the last height at which they voted for one of its descendants.

**Fix.** A [skip certificate](../skipping-terms.md) passes those terms at once, from rules version 6 on. The first order then commits after 2.5 s.

**Tests.** `EpochFaultTest.OrdersCommitSoonAfterAnOutageOfAnyLengthAtTheBoundary` fails without it. `SkipRuleTest` and two planted bugs cover the rules that keep it safe.

Rules version 5 keeps the delay, because 0.5.0 cannot decode the request. `EpochFaultTest.OrdersCommitSoonAfterAnOutageAtABoundaryOfRulesVersion5` is expected to fail.

That seed passes now, but also without the skip, because other changes have shifted its draws.

**Cost.** A new peer message. Ordinary boundaries send none.
