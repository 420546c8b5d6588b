# A follower accepted orders that its upstream refused

**Found by** the independent, model-run tests, in which a wide-area follower accepted an order 1.15 s after a quorum loss. That run was not repeated; the cause below comes from the code and a component test.

**Cause.** When the upstream reported `no_quorum`, the follower counted every unanswered request as accepted, although the refusals were on their way. That extended acceptance by the link's delay.

**Fix.** If no other upstream is usable, the follower awaits those answers, until the link fails or 3 s have passed.

**Test.** `QuorumLossTest`. A failover between two upstreams' reports is [another bug](failover-accepted-unanswered-requests.md).

**Cost.** Those requests get their answer up to one round trip later.

**Validators.** At round trips of 220 ms, validators too accepted orders for up to 1.06 s. They hold submissions from 850 ms after the last certificate, but that can arrive 1.5 round trips after the loss.
The delay is now shorter by that much, down to 500 ms, and the last order of six losses was accepted after 0.72 s. A shorter link timeout was rejected, because one lost heartbeat would then close a link.
The cost is that submissions wait for the next certificate in slow wide-area rounds. Test: `ConsensusTest.ReportsAnOverdueCertificateHoweverLongTheRoundTripsAre`.
