# A stored request was unknown just after a restart

**Found by** the independent, model-run gateway test, as a lead: for 0.4 s after a start, a committed request's status was `unknown`.

**Cause.** The gateway listens before storage has opened the disk, and the state lacks the last commits until the log is replayed. The tracker called whatever it could not find `unknown`.

**Fix.** A `watch` frame waits until the disk is open, and a resend of an expired request waits for the replay. `GET /v1/requests/{request_id}` answers `recovering`
until it can be answered, as other queries do.

At first the connection was not read while its `watch` waited, so a later order got no refusal until the disk was open. The independent, model-run review raised this.
The ids now wait apart from the connection, and count towards `max_tracked_requests`.

**Tests.** `StartingNodeTest.NeverCallsAStoredRequestUnknown`, `StartingNodeTest.AnswersTheFramesThatFollowAHeldWatch` and
`GatewayTest.CallsNoStoredRequestUnknownDuringTheReplay`.

**Cost.** None.
