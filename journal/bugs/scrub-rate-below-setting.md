# The scan for damage ran far below its configured rate

**Found by** the independent, model-run operator test. The scan took 50 s for 12 MB of small blocks, at a setting of 2 MiB/s.

**Cause.** It charged each block with sync's memory estimate, which adds 16 KiB, and so read at most 128 blocks a second.

**Fix.** It charges the bytes of the batches, the results and the commit record, which counts as at least 512 bytes per block. Small blocks therefore take more CPU
per second, for a shorter time.

The first version kept the step of 256 KiB, which then held hundreds of blocks instead of 16, and each sync request waits for one step. In an independent, model-run
soak, restarted validators served almost nothing for seconds, probably for that reason. A step is now 8 KiB.

**Tests.** `CatchUpTest.ScrubOfSmallBlocksKeepsItsConfiguredRate` and `HistoryServerTest.RequestWaitsForTheScrubOfFewBlocks`.
