# A syncing follower stayed with an upstream that dropped its requests

**Found by** the independent, model-run tests, as a lead. In the component test, a syncing follower kept an upstream that acknowledged every request and delivered none.

**Cause.** Deliveries were reviewed against the age of the latest block, which means nothing during a catch-up, so the review was skipped then.

**Fix.** A syncing follower reviews them against 2 s plus four block intervals. It learns of commits from the receipts that its gateway fetches.

**Test.** `ForwarderTest.LeavesOnlyADroppingUpstreamWhileItSyncs`.

**Cost.** If the chain takes longer than that to commit, a syncing follower tries each of its upstreams once in 10 s.
