# An archive fetched last what only one upstream held

**Found by** the independent, model-run operator test, with scaled-down retention and download rate. After a follower's outage, one of its three upstreams still had the first missed heights. It pruned them
10 minutes later, and no node served 9 of 10 fills.

**Cause.** The other upstreams' answers led to a snapshot. Backfill then ignored heights with few claimants until it had all others, although they were the oldest.

**Fix.** Older heights of a peer with a shorter retention get the first second and then half of the download time, in steps of at most 5 s. Each failed step quarters that peer's next one, down to none. Letting one upstream prevent the snapshot was rejected,
because a faulty one could then keep the follower behind.

At first those steps added to the peer's debt. The next independent test showed that on a link of 1 MB/s, one timeout then got an honest holder's heights reported as lost
(`BlockThatExceedsAShortStepIsNotReportedAsLost`). And a long step of other heights earned the holder no time (`SinglePruningHolderGetsAsMuchTimeAsALongStepOfOtherHeights`).
Sharing wall time failed, because the pacing of one step delays the next. The original script passes by chance if the holder connects first, since no snapshot is taken then.

**Tests.** `HeightsOfASinglePruningHolderDoNotWaitForAllOthers` and `LargeBlocksOfASinglePruningHolderDelayTheOtherHeightsOnlyBriefly` of `ArchiveTest`.

**Cost.** The other heights can take twice as long, and a claimant that serves nothing takes 15 s. A holder that cannot deliver one block in 5 s is still asked last.
