# A follower took an earlier copy's result for that of its resend

**Found by** the independent, model-run client test. In 9 of about 700 pauses of an upstream during a quorum loss, one connection's withdrawals executed out of order.

**Cause.** A resend kept its `forwarding_id`. The upstream refused the closed link's copies, and those results arrived on the new link. The follower
recorded the resends as refused although they were admitted, and omitted them from the next failover as overtaken. Their successors then committed first.

**Fix.** Each resend has a new id, so earlier results match nothing. The first guess, a message dropped at the ingress, was wrong: no inbox drops.

**Test.** `ForwarderTest.IgnoresAResultForACopyThatItSentOnAnEarlierLink`.

**Cost.** None.
