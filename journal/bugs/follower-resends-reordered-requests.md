# A follower's resends executed after later requests

**Found by** two independent, model-run cluster tests. In one, a follower reordered two requests during faults. In the other, with no fault, a bid that was last replaced to 950.00 ended at 999.09.
A test that aims faults at the active upstream then gave 4 inversions in 188 faults.

| Cause | Fix | Test |
|---|---|---|
| An upstream without a quorum refused a request, recovered, and admitted the next one, which was already in transit. The follower had failed over, so it resent the first. | The upstream keeps refusing until the follower starts its resends with an empty message. | `AdmissionTest.FollowersRequestsInTransitDoNotOvertakeARefusedOne` |
| A request that a block had skipped counted as undelivered. The follower left its honest upstream, and resent it once the allowance had refilled. | A skipped request is decided. | `ForwarderTest.ResendsNoRequestThatABlockHasSkipped` |
| The follower learns of a skip later than of a receipt, and a resend can be refused. | An order that a later request of its signer has overtaken is not resent. | `ForwarderTest.ResendsNoOrderAfter*`, `RepeatsARefusedResend*` |

Accepting the former upstream's late refusals cannot work, because the resend has left by then. Waiting for them would add up to 3 s to a failover.

**Cost.** After a quorum returns, an upstream refuses a follower for one more round trip. An overtaken order expires.
