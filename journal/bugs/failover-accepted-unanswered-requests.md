# A follower's failover accepted orders after a quorum loss

**Found by** the independent, model-run test of clients' records. In 7 of 12 quorum losses, a follower with three distant upstreams accepted orders sent 1.04 to 1.17 s afterwards.

**Cause.** The upstreams report the loss some milliseconds apart, so the follower first fails over, and a failover answered every unanswered request as accepted.

**Fix.** Such a request may be in the former upstream's mempool, so it cannot be refused. The forwarder marks its answer `is_unconfirmed`. The gateway tracks the request
as an accepted one, but reports only its final status.

**Rejected.** Holding the answers in the forwarder. The gateway would fetch no receipts for them, and would report the mempool as unresponsive.

**Tests.** `ForwarderTest.AcceptsNoRequestBetweenTwoReportsOfAQuorumLoss`, `LaggingNodeTest.ReportsOnlyTheFinalStatusOfAnUnconfirmedRequest`.

**Still open.** In the same test, on a loaded machine, a validator with 220 ms round trips accepts orders up to 1.06 s after the loss.

**Cost.** These requests have no status until they commit or expire. Over HTTP without `wait` the answer is `unknown`.
The first version sent it only after 25 s, which the independent, model-run test of this fix found (`HttpTest.AnswersAnUnconfirmedSubmissionAtOnce`).
