# An archive fetched last what only one upstream held

**Found by** the independent, model-run operator test, with scaled-down retention and download rate. After a follower's outage, one of its three upstreams still had the first missed heights. It pruned them
10 minutes later, and no node served 9 of 10 fills.

**Cause.** The other upstreams' answers led to a snapshot. Backfill then ignored heights with few claimants until it had all others, although they were the oldest.

**Fix.** Older heights of a peer with a shorter retention get up to half of the download time, in steps of at most 5 s. The peer's debt limits what a false claim costs. Letting one upstream prevent the snapshot was rejected,
because a faulty one could then keep the follower behind.

**Tests.** `HeightsOfASinglePruningHolderDoNotWaitForAllOthers` and `LargeBlocksOfASinglePruningHolderDelayTheOtherHeightsOnlyBriefly` of `ArchiveTest`.

**Cost.** The other heights can take twice as long, and about 5 s longer for each false claimant. A holder that falls 5 s behind 256 KiB/s is still asked last.
