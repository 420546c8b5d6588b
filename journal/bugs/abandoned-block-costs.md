# Blocks that never commit cost their leader nothing

Status: current.

## Problem

In the independent, model-run consensus test, a leader sent one voter a sibling of 24 MiB at each height, and the others its real block. Budgets were charged only at a commit. The voter
wrote 110 MB/s, and with forged requests it queued 200 MiB of signature checks, which stopped commits for 13 s after the leader's exit.

## Fix

A block that a voter starts to fetch, and that does not commit, is charged to its leader; docs/consensus.md has the rule. The charge is the whole payload. Charging only fetched
batches would let an accomplice supply them as its own. A minimum block that always passes was rejected too: 256 KiB in each 5 ms round is still 12 MB/s. Only
blocks after a view change are exempt, and not those of a leader that has equivocated, so every exempt block that is lost costs a timeout.

A check that a block started belongs to the blocks that list the batch, and the checker skips it once they are discarded. Blocks' checks now also wait within `max_checking_bytes`.

The same test now grows the disk by 134 MB in 30 s instead of 3 GB, and the first commit follows 0.05 s after the exit.

## Tests and cost

`StrategyTest.SiblingsStopGrowingTheDiskOnceTheirLeadersBudgetIsUsed`, `FetchingTest.LeaderThatEquivocatesEarnsNoBudgetWithTheBlocksThatCommit` and
`ShadowChainTest.DiscardCancelsTheSignatureChecksOfItsBlock`. An honest leader that loses four of the largest blocks without a commit times out with large blocks until
its small ones have refilled the budget. Each faulty leader can still waste its burst of 96 MiB once for each start of a voter.
