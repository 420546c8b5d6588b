# An archive follower lost heights that its upstreams still had

**Found by** the independent, model-run operator test. After an outage of 28 s against a retention of 45 s, a follower lacked 473 of 557 heights.

**Cause.** It skipped to a snapshot and backfilled newest first, while its upstreams pruned oldest first.

**Fix.** Reversing the order is not enough: backfill also carries the results and shares the link with new blocks, so it can be slower than the pruning.

1. Peers state their retention limits. A follower with longer ones executes the blocks in order instead of taking a snapshot.
2. A validator must vote within 30 s, so it still takes one, and backfills oldest first from peers that prune earlier.
3. A server does not prune heights that a peer is asking about. Whatever peers do, it prunes at least every 10 minutes.

The third also closes the gap after a failover to an upstream that has itself returned through a snapshot. Commit adc8cea had changed
`test_follower.py` to avoid that case, and is reverted.

**Tests.** `ArchiveTest.OutageWithinThePeersRetentionLosesNoHeight`, `ServerTest.RequestsForHistoryDelayPruningForALimitedTime` and `test_follower.py`.

**Cost.** Such a follower stays `syncing` until it has executed the whole outage. A peer can make a node exceed its retention by 10 minutes of history.

**Incomparable limits.** The independent, model-run operator test then gave a follower a size limit of 100 TB behind validators with an age limit. Its retention did not count as longer, and it lost 309 to 479 heights.
A retention is now longer if either limit is (`RetentionLimitsTest`). Such a follower replays blocks where it took a snapshot.
