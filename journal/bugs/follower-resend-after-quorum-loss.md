# A follower's resent cancel overtook an order after a short quorum loss

**Found by** the independent, model-run test of the core, at 100 requests/s. After 3 to 8 of 25 outages of 1 s, a cancel-all executed before an earlier order of its connection. Without session nonces, that order rested.

**Cause.** No quorum answers the uplink probe during the outage, so the new upstream took its idle uplink for saturated. It refused the resent orders, and admitted the cancels from their reserve.

**Fix.** For 250 ms after a follower restarts its forwarding, only the admission window limits its requests. A saturated uplink keeps that window at its minimum, which bounds what a faulty follower gains.
Refusing the cancels too was rejected, because their first upstream may have crashed. The same script then found no reordering in 75 outages.

**Test.** `AdmissionWindowTest.LostProbeRefusesNoResendOfAFollower`.

**Cost.** A validator with a slow uplink can accept a minimal window of orders that expire. A full window still refuses resends.
