# After a pause, a validator refused its clients for a minute

**Found by** a run of 100 validators. After a pause of 18 s, a busy entry validator refused orders as `syncing` for 70 s.

**Cause.** Its clients had sent their requests elsewhere, while the first copies waited in its sockets. It admitted those with its old state, learned that they had committed before it read them, and took that for a replay attack.
The penalty filled each client's share of the optimistic budget for 64 s. The budget also applied from a lag of 15 ms, which a busy validator has most of the time, so catching up did not end the refusals.

This was inferred from the code and the duration, and is shown with the real gateway in a unit test. On four processes the resumed validator admitted 41,000 such copies, but read them before it knew the chain's height, and refused nothing.

**Fix.** A request that is read just after the process's own pause of 3 s or more carries no such penalty. No client can cause that pause. The budget now applies only to a stale state: a request that committed within the last 250 ms wastes no more than one that is sent to two validators at once.

**Tests.** `LaggingNodeTest.AdmitsAClientWhoseRequestsCommittedElsewhereDuringItsOwnPause` and `.StopsLimitingAClientOnceItsStateIsNoLongerStale`.

**Cost.** For up to 20 s after a pause, only the mempool's limit on a signer's skipped requests bounds replays.
