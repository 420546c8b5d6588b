# `voting` was true on a validator without a state

**Found by** the independent, model-run operator test. `/v1/status` showed `voting` at height 0, the next operator took a turn, and the chain halted until the download ended.

**Cause.** The field meant only that the start-up abstention had passed, but a validator votes only for blocks that it has executed.

**Fix.** `voting` and `furrow_consensus_is_voting` also require that execution has caught up. The time of the last vote was rejected as the criterion: on a
stalled chain nobody votes, although everyone could.

**Test.** `HttpTest.ReportsVotingOnlyOnceExecutionHasCaughtUp`. The fix has no cost.
