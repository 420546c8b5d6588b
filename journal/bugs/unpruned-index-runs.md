# Index runs of pruned heights stayed on disk

**Found by** reading, in the independent, model-run storage test. A unit test reproduced it.

**Cause.** Only the oldest run was checked for pruning. A segment that spans a restart keeps old heights below a pruned range, and their run kept every later one, outside `retention_bytes`.

**Fix.** Any run without a stored height is removed.

**Test.** `IndexTest.RemovesTheRunsOfPrunedHeightsAboveRetainedOnes`.

**Cost.** One lookup in memory for each run and update.
