# Catch-up assumed short round trips

**Found by** the independent, model-run cluster test. At a round trip of 240 ms, a validator that the quorum needed took 10 s for 14,000 small blocks. At 320 ms, a restarted
follower never stopped `syncing`.

**Cause.** A request covered at most 64 blocks' batches, and only the gap's bytes decided for a snapshot. `syncing` ended at a constant 900 ms, less than a
follower's three to six round trips.

**Fix.** A request covers 1,024 blocks' batches, or on a fast link 4,096 headers or summaries. A gap of about 8,000 heights counts as large if the snapshot is cheaper than
its replay, so the time no longer grows with the outage. A lag of 2,048 heights skips the grace period. A follower's threshold follows its measured response time, and stays below the one that starts `syncing`.

The validator's heal fell from 8.5 s to 4.9, 5.3 and 5.6 s on saturated cores, so it still misses 5 s more often than not. In one run, about 1.1 s went to the links, 2 s
to choosing and downloading the snapshot, and 1.5 s to a view change and the commit.

Larger requests alone were rejected, because the time would still be proportional to the outage. A snapshot regardless of its size would be slower than the blocks for a large state.

**Tests.** `CatchUpTest.ManySmallBlocksTakeFewRoundTripsOrAreSkippedByASmallerSnapshot`, `LongLagStartsTheDownloadWithoutAGracePeriod` and `DistantFollowerStopsSyncingAtTheLagOfItsDownloads`.

**Expected failure.** `DistantValidatorTest.CatchUpAfterALongPartitionExceedsTheResumeTimeout`. The simulator misses 5 s without any CPU cost after a partition of 30 s at 500 orders/s, whose gap is too small for a snapshot.
In each of four seeds, the first block committed after 4.3 to 4.8 s, and a new order after more than 5 s. A partition of 70 s ends in a snapshot: 4.1 and 4.2 s with that load, but over 5 s in one run with random actions.

**Cost.** More outages end in a snapshot and a backfill. Beyond 150 ms, a follower may answer state queries at a lag of up to 2.55 s after a start, as it already did without one.
