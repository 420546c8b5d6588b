# A pin limit that only a commit freed

Status: current.

## Problem

In the independent, model-run consensus test, two faulty leaders gave one voter eight blocks of `max_block_bytes` without a commit. That filled its limit on pinned blocks, so
it refused every block with a batch. Only a commit unpinned anything, and overdue batches kept honest leaders from proposing empty blocks.

## Options

| Option | Verdict |
|---|---|
| Unpin a block when the validator leaves its branch | Rejected. Its QC may be hidden, and turn out to be the highest. |
| A reserve for each leader | Rejected. Honest leaders' reserves also fill while terms time out. |
| Serve abandoned blocks from the disk | Not built. It needs a second serving path. |
| Release at each QC, and bound the rest by a voting rule | Chosen |

A block is released once a QC at least as high is on another branch. The honest voters of the highest certified block know no higher QC, so they all keep its branch. Above
the highest QC, each failed term could add one block. A block whose parent is more than two terms old must now be empty, which leaves at most three. The
pin limit is gone. The newest `max_uncommitted_bytes` of abandoned blocks stay, for a leader that lacks the highest QC.

A chain of 0.3.0 that had halted this way committed 1.1 s after the upgrade.

## Tests and cost

`StrategyTest.AbandonedBlocksHaltNothing`, `ConsensusTest.ReleasesTheOldestAbandonedPayloadsWithoutACommit`, and the planted bug `only_a_commit_frees_pinned_blocks`, which the random adversary finds as an honest leader without votes.
After two whole terms without a QC, waiting orders take one more round.
