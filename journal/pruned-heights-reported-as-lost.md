# A restarted node reported the heights that it had pruned as lost

**Found by** the independent, model-run operator test. After a burst, deferred compaction shrank the history below `retention_bytes`, and a plain restart raised `FurrowHistoryLost`.

**Cause.** A start forgets what was pruned, so that a raised limit downloads it again. No peer had it.

**Fix.** The node still asks its peers, but heights up to the pruning marker that none serves are neither missing nor lost. Without any limit they are, because that node should be an archive.
A later operator test restarted a node that had recovered from a full disk with under 2 GiB free. Its peers had the pruned heights, but the download pauses at that level, so it stayed `backfilling`. They now count as missing only while there is space.

**Test.** `HistoryTest.HeightsThatTheNodeHasPrunedAreLostOnlyOnceItHasNoRetentionLimit` and `RetentionTest.PrunedHeightsAreNotMissingWhileTheDiskHasNoSpaceToDownloadThem`.

**Cost.** None.
