# Results that are damaged everywhere were not recomputed

**Found by** reading, in the independent, model-run storage test. It reproduces: results below every node's snapshot stay lost, although the blocks determine them.

**Cause.** Only the state of height 0 precedes them, and a node that started without its snapshot downloaded a new one instead of replaying.

**Fix.** [Lost results now force the replay](snapshot-download-skipped-lost-results.md). Starting one node without its snapshot recomputes them, and its peers backfill them.
An independent, model-run test showed that this missed the usual case: a sealed segment's index still lists a damaged record, so the replay did not write
it again. A replay now reads each stored result, which costs one read and hash of them on the log writer's thread.
The procedure also repairs directories of earlier releases that lost results to power losses.

It is not automatic. The replay takes hours on an old chain, and every validator sees the same loss at once, so all would stop voting together. A second
executor in the background would avoid that, at twice the state's memory, and was not built.

**Test.** `HistoryTest.StartWithoutTheSnapshotRecomputesResultsThatNoPeerHas` and `ReplayRewritesDamagedResultsThatAnIndexStillLists`.
