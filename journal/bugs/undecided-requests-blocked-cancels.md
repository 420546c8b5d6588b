# Undecided requests blocked cancels, and cancels blocked orders

Status: current.

**Found by** independent, model-run exchange and cluster tests on 0.3.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Every validator refused `cancel_all` for 15 s. | A skipped request counted against its account until its expiry, and a free cancel was exempt only below 256 undecided actions of any kind. | Execution tells the gateway what it skipped. Free requests count separately, against the open orders plus 256. | `AdmissionPolicyTest.SkippedRequestStopsCountingAgainstTheAllowance` |
| An order after 80 cancels was `rate_limited` with allowance left. | Free cancels counted against the allowance. | The same. | `UndecidedOrdersAndFreeCancelsDoNotCountAgainstEachOther` |
| With 100 ms of clock skew, three quarters of the cancels with the longest lifetime were accepted and never executed. | Their block's time was too early for them, and a resend was answered without being submitted. | Such a request waits until a certified block is late enough. A resend of a skipped request is submitted. | `RequestOrderTest.RequestThatABlockCouldSkipAsTooEarlyDelaysOnlyItsAccount`, `ResendOfASkippedRequestIsSubmittedAgainAndKeepsItsFirstWaiter` |
| An overloaded follower refused a third of the cancels and prices. | Its rate and its queue knew no priority. | Each priority leaves some for the higher ones. | `IngressTest.OrdersLeavePartOfTheRateForSmallClientsAndThoseForCancels`, `ForwarderTest.OrdersLeavePartOfItsCapacityForCancelsAndThoseForOraclePrices` |

Sending a skipped request again automatically would put it behind its account's later ones. A wider lifetime in execution would change the request log's hashed layout.

**Cost.** The gateway looks up each cancel's order once more. A request with nearly the longest lifetime waits two rounds, or up to 500 ms on an idle chain.
