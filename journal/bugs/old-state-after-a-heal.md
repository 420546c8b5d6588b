# A node served old state after a heal, or after a pause during a halt

**Found by** the independent, model-run test of clients' records. After each heal, a validator answered from a 7 s old state for over a round trip.
So did one that was paused during a quorum loss. A follower answered for 6 s without a commit, where the limit is 3 s.

**Cause.** The refusal of an isolated validator ended with its first link, before that peer had reported its height. A pause was inferred from
the silence of the other components, and only while consensus was healthy. A follower judged only by the age of its block, with a margin for clock skew.

**Fix.** The gateway detects a pause by a timer of its own. A follower refuses state queries after 2 s and four block intervals without a commit.
After a pause, an isolation or such a gap, a node refuses for that long again, unless its block is recent.

**Rejected.** A limit of 3 s on a follower's block age at all times: a distant follower lags by 1.4 s, and clocks may differ by 2 s. So upstreams that
deliver every block and certificate 3 to 6 s late still go unnoticed.

**Tests.** `OldStateTest.RefusesAfterAnIsolationUntilItHasARecentBlock`, `LaggingFollowerTest.RefusesQueriesWithoutACommitForTheMaximumLag`, `test_paused_validator.py`.

**Expected failure.** `LaggingFollowerTest.RefusesQueriesWhileEveryCommitArrivesLaterThanTheMaximumLag` delivers each commit 3.5 s late, and the follower answers from it.

**Cost.** Two timer wakeups a second. If the chain stays halted after a heal, queries are refused for 3 s more.
