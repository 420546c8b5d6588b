# The scan for damage ran far below its configured rate

**Found by** the independent, model-run operator test. The scan took 50 s for 12 MB of small blocks, at a setting of 2 MiB/s.

**Cause.** It charged each block with sync's memory estimate, which adds 16 KiB, and so read at most 128 blocks a second.

**Fix.** It charges the bytes of the commit record, the batches and the results. Small blocks therefore take more CPU per second, for a shorter time.

**Test.** `CatchUpTest.ScrubOfSmallBlocksKeepsItsConfiguredRate`.
