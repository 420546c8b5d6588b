# An attested batch was listed before its predecessor

**Found by** the independent, model-run test of clients' records: 1 to 4 inversions of one connection's requests in 28 restarts of two validators out of four.

**Cause.** Only ordinary selection waited for a predecessor that the leader lacked. An attested batch was held back only for a predecessor that was
a candidate or in the same block, and a restarted leader had not received it yet.

**Fix.** The leader omits an attested batch whose predecessor is neither listed nor committed: for up to 1 s if the predecessor is attested too or the leader started within the last 3 s, and otherwise
for the time in which no voter requires a newly attested batch. Other authors' batches are unaffected.

**Failed attempt.** Without the start-up period, two runs of three still had an inversion.

**Rejected.** Waiting 1 s for any unknown predecessor. A faulty author could name a batch whose commit the voters remember and a restarted leader does not.
They would require the successor and refuse the honest leader's block. That exposure is confined to the start-up period. Afterwards, a predecessor that is not attested and reaches the leader after the shorter wait is still overtaken.

**Tests.** In `OverdueBatchesTest`: `OverdueBatchWaitsForAPredecessorThatHasNotArrived`, `OverdueBatchWaitsForAnAttestedPredecessorUntilTheTimeout`,
and `WaitForAnUnknownPredecessorEndsBeforeVotersRequireTheBatch`.

**Expected failure.** `RestartedLeaderListsABatchThatVotersRequire`: half a second after the same reports, a voter requires a batch that a leader in its start-up period omits.

**Cost.** An attested batch whose predecessor is lost commits later by that wait.
