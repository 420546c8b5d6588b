# A vote for batches that the mempool had refused

Status: current.

## Problem

The independent, model-run consensus test halted four validators with a block whose inline batches exceeded its leader's repetition budget. Consensus voted for a wholly inline
payload without waiting for the mempool. The mempool, which alone serves batches, had dropped them, so the validator that missed the proposal could never fetch it.

Reading the code showed a second way: a repeated `FetchPayload` was charged again, and a refusal then unpinned a block that already had the vote.

## Fix

Every vote waits for `PayloadReady`, and the fetcher remembers each complete block until it commits or is released. Letting the mempool always keep inline
payloads would have kept the shortcut, but no budget would then apply to them. A chain of 0.3.0 that had halted this way committed 0.1 s after the upgrade.

## Tests and cost

`StrategyTest.InlineBatchesBeyondTheRepetitionBudgetHaltNothing`, `ConsensusTest.VoteForInlineBatchesWaitsUntilTheMempoolServesThem`,
`FetchingTest.ReadyPayloadStaysHeldWhenARepeatedRequestExceedsABudget`, and the planted bug `vote_without_the_mempool`, which the random adversary finds.
A round on the inline route has two more hops between threads.
