# Refetched batches blocked all orders after a restart

**Found by** a model-run test that restarts all validators under load. Almost no order committed for 20 s.

**Cause.** A snapshot restore drops the peers' batches, and a run of refetched ones queued behind its successors. Only successors were attested. Leaders charged them to the block, and then dropped them for their unlisted predecessors.

**Fix.** The pool moves whole runs into sequence, and a leader lists every batch that it has charged. Sessions make any order safe, so reports no longer name predecessors.

**Tests.** `OverdueBatchesTest.RefetchedBatchesAreReportedBeforeTheirSuccessors` and `AttestedBatchesThatTakeAllSpaceFromTheirPredecessorAreListed`. At e17f12c7 the original test still failed, with an empty mempool
and `superseded` refusals of the load generator's requests, so the fix was not confirmed on real processes.
