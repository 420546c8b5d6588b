# A follower presented an old state as current

**Found by** the independent, model-run gateway test. A new follower whose upstream was itself catching up reported ready at height 0, answered
`not_found` for a committed order, and refused the account's orders as `unknown_account`.

**Cause.** The follower ended its start-up on one upstream's latest certificate. Height 0 never counted as stale, and queries ignored the state's age.

**Fix.** A follower's state is current only if its certified block time is recent by the follower's clock. A flag with which an upstream says that it is syncing
was rejected: an isolated or faulty upstream would not set it.

The independent, model-run review then found the same wrong `not_found` on a partitioned validator. No node now denies an order or an account while it lacks a quorum,
sees no commits, or is 250 ms behind. Its other answers are covered in [isolated-validator-state.md](isolated-validator-state.md).

**Tests.** `LaggingFollowerTest.PresentsOnlyARecentStateAsCurrent` and `LaggingNodeTest.DeniesNoOrderOrAccountWhileItIsCutOff`.

**Cost.** A follower cannot tell a halted chain from stale upstreams, so 6 s into a halt it refuses queries of the current state. It still serves history and streams with a cursor.
