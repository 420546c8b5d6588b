# A resent request was overtaken by its successor

**Found by** an independent, model-run test without faults. A client resent a request that a block had skipped, with a new one behind it. The resent one executed three blocks later than the new one.

**Cause.** The leader dropped every inline request that a recently committed block listed, assuming that its sender had not seen that block. The entry validator later broadcast it as overdue.

**Fix.** The sender states its committed height, and the leader drops a request only for a commit above that. The leader cannot use the request's outcome, because its execution may lag.

The broadcast route had the same assumption. A resent request could make a batch with a committed digest, which was accepted and then dropped. Such a batch now names the author's latest one as its predecessor.

**Tests.** `InlineRouteTest.RequestThatIsResentAfterItsCommitPrecedesItsSuccessor` and `RequestOrderTest.SkippedRequestIsListedAfterEachResend`.

**Cost.** A few bytes in each message to the leader.
