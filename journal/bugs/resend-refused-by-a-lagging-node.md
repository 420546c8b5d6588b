# A node that lacked a block refused its requests, or called them unknown

**Found by** the independent, model-run cluster test. A follower whose clock was 4 s fast refused as `clock_skew` the immediate resend of a request that a validator had just reported as committed.
The independent, model-run upgrade test saw a follower answer `unknown` for requests that were 2 to 3 s old.

**Cause.** A resend was recognized only by the node's own state, and a follower's is always behind. Every refusal had that fault: those for the node's condition, the expiry, the account and the load, and the upstream's.
So had three sources of `unknown`: a status query, an expired resend while orders are refused, and a request in a block that a snapshot had skipped. Which of those the upgrade test saw is not known.

**Fix.** All those answers pass through `RequestTracker::answer_unless_committed`, which first [asks a peer](../../docs/gateway.md#refusals-and-unknown) if the node can lack the result.

**Rejected.** Waiting for the highest known commit does not help a follower, which learns of a commit after the client does. Sending `committed` after `refused` would give a submission two final statuses.

**Tests.** `DelayedAnswerTest`.

**Cost.** At a follower or a lagging validator, those answers take 100 ms and three round trips longer.

**Limit.** A node that no peer answers in that time still refuses. It cannot tell a resend from a new order, which it must refuse promptly.
In an independent, model-run test on saturated cores, a follower at a round trip of 200 ms refused no resend of 126, against 4 of 76 before. It still answered 17 of 133 immediate status queries with `unknown`, against all before;
[a later fix](unknown-after-a-timeout.md) ended that.
