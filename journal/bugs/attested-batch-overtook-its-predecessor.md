# An attested batch was listed before its predecessor

**Found by** the independent, model-run test of clients' records: 1 to 4 inversions of one connection's requests in 28 restarts of two validators out of four.

**Cause.** Only ordinary selection waited for a predecessor that the leader lacked. An attested batch was held back only for a predecessor that was
a candidate or in the same block, and a restarted leader had not received it yet.

**First fix.** The leader omitted such a batch for up to 1 s if the predecessor was attested too or the leader had started within the last 3 s, and otherwise for the time in which no voter requires a newly attested batch.
Without the start-up period, two runs of three still had an inversion. With it, a faulty author could name a predecessor whose commit the voters remembered and a restarted leader did not. They required the batch and
refused the honest leader's blocks.

**Fix.** The leader had to guess whether an unknown predecessor was lost or committed. Each overdue report now says which. The leader waits up to 1 s unless more than f reports know of the commit, and the start-up
period is gone. A voter requires the successor of an old commit at the usual time only if a quorum knows of that commit, and otherwise 1 s later.

**Tests.** In `OverdueBatchesTest`: `OverdueBatchWaitsForAPredecessorThatHasNotArrived`, `OverdueBatchWaitsForAnAttestedPredecessorUntilTheTimeout`, `RestartedLeaderListsABatchThatVotersRequire`
and `VoterAllowsForTheLeadersWaitUnlessAQuorumKnowsThePredecessorsCommit`.

**Cost.** An attested batch whose predecessor is lost commits up to 1 s later. A report has 32 more bytes for each batch whose predecessor is listed or missing, and is sent again when that changes.

## On slow links

**Found by** an independent, model-run test, once. With four validators, 20,000 orders/s and all links throttled to 100 kB/s, three runs of three had 1 to 6 inversions, most of them within one block.

**Cause.** A leader lists an attested batch that it could not fetch, or voters would refuse its block. Only the content named the predecessor, so such batches were listed in the order of their digests. Separately,
a predecessor that took over 1 s counted as lost.

**Fix.** Reports name each batch's predecessor, and more than f of them must allow the listing. A missing predecessor is skipped only on evidence: its expiry, an offer without it, or a report of its commit.
Omitting every unfetched batch needs no new field, but lets faulty authors get an honest leader refused. For the same reason one report of the commit suffices after 1 s, so a faulty validator can still end that wait.

**Tests.** `BatchesThatTheLeaderCannotFetchKeepTheirAuthorsOrder`, `BatchThatTheLeaderCannotFetchWaitsUntilItsPredecessorIsListed` and `DelayedPredecessorIsAwaitedUntilItsAuthorStopsOfferingIt`.

**Cost.** One byte for each reported batch, and offers include listed batches. If an author crashes and one of its batches is lost, the successors expire unless clients resend them.
With two bytes for each batch, `MinimalCensorshipTest` had a p99 of 3.6 to 3.7 s against its limit of 3.5, also with the new rules disabled. With one byte it has 3.1 s, so that figure varies by 0.5 s with the message timing.
