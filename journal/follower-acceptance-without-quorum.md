# A follower accepted orders that its upstream refused

**Found by** the independent, model-run tests, in which a wide-area follower accepted an order 1.15 s after a quorum loss. That run was not repeated; the cause below comes from the code and a component test.

**Cause.** When the upstream reported `no_quorum`, the follower counted every unanswered request as accepted, although the refusals were on their way. That extended acceptance by the link's delay.

**Fix.** If no other upstream is usable, the follower awaits those answers, until the link fails or 3 s have passed.

**Test.** `QuorumLossTest`. A failover between two upstreams' reports is [another bug](failover-accepted-unanswered-requests.md).

**Cost.** Those requests get their answer up to one round trip later.
