# A restarted node reported the heights that it had pruned as lost

**Found by** the independent, model-run operator test. After a burst, deferred compaction shrank the history below `retention_bytes`, and a plain restart raised `FurrowHistoryLost`.

**Cause.** A start forgets what was pruned, so that a raised limit downloads it again. No peer had it.

**Fix.** The node still asks its peers, but heights up to the pruning marker that none serves are neither missing nor lost. Without any limit they are, because that node should be an archive.

**Test.** `HistoryTest.HeightsThatTheNodeHasPrunedAreLostOnlyOnceItHasNoRetentionLimit`.

**Cost.** None.
