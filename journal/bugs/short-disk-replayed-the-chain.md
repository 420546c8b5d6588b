# A power loss on a short disk replayed the chain

A snapshot download waits until the results that a power loss took are recomputed or backfilled. Backfill paused below 2 GiB of free space, so the node
executed every missed block instead, which writes far more than the few results that it waited for.

Those results are now downloaded down to the reserve of 544 MiB. Below it, the recovery of a full disk may need the space for its snapshot, and a second
copy of results that the replay is recomputing could take it. Skipping the wait was rejected: this node may be the only one that can recompute them.

Test: `DiskCapacityTest.ReplayIsSkippedOnceTheLostResultsAreDownloaded`.
