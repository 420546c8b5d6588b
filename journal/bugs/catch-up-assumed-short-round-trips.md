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

**Second attempt.** After a partition of 30 s, too short for a snapshot, the simulator still missed 5 s.

| Finding | Change |
|---|---|
| Headers came 576 per round trip, because only bulk responses raised that count. | Each prompt response quadruples it. That met 5 s in the simulator, which has no slow start; real processes took 6.2 and 6.7 s. |
| The gap poll's answers and the offers waited 1 s behind headers on the new connections. | The first request for blocks waits for the poll. |
| In slow start, a snapshot of 0.5 MB is faster than a thousand blocks. | A distant validator of a halted chain takes a cheaper snapshot from 512 heights. That threshold for everyone was rejected: each short pause would leave a gap in the history. |
| With one of two peers overdue, 23 chunks took six round trips. | 8 requests per peer |

Partitions of 3, 6, 11 and 30 s then healed in 3.8, 4.8, 4.6 and 5.3 s on saturated cores, and one of 70 s in 4.8 to 5.5 s, so the bound was still missed about half the time. About 0.8 s goes to the handshakes, 2 s to the download, and 1.3 to 1.9 s to consensus at that distance.
The download grows with the smaller of the state and the gap, and a validator votes only for what it has executed, so no bound holds for every size.
Tests: `DistantValidatorTest` and `CatchUpTest.DistantValidatorOfAHaltedChainRequestsOnlyTheSmallerSnapshot`.

**Third attempt.** A trace of every message in a run that took 5.08 s:

| Seconds after the heal | Event | Wait |
|---|---|---|
| 0.81 | Links are up | Redial, TCP, TLS and hello |
| 1.30 | Snapshot chosen | Gap poll and offers: 2 round trips |
| 2.25 | A new proposal replaces the outdated one | View timer and view change, during the download |
| 2.78 | Snapshot restored | Manifest and slow start: 6 round trips |
| 3.34 | First vote | **Needless:** the uncommitted blocks, then their batches |
| 3.45 | The validator times out the term in which it has just voted | **Needless:** its timer ran during sync |
| 4.35 | Next proposal | That view change, and one for the crashed leader |
| 5.08 | Commit | 3 rounds |

A validator that is far behind now prefetches the uncommitted blocks and batches of a halted chain, and counts sync as a local wait for a recent proposal.
No safety rule changed. The partition of 70 s now heals in 3.5 to 3.8 s (six runs). A larger state still adds its download.
Tests: `DistantValidatorTest.CommitsResumeAfterACatchUpOverNewConnections` and `ConsensusTest.AValidatorThatIsFarBehind*`.

**Cost.** A catch-up prefetches up to 4 MiB, and a view change that needs a syncing validator can take 2 s longer. More outages end in a snapshot and a backfill. Beyond 150 ms, a follower may answer state queries at a lag of up to 2.55 s after a start, as it already did without one.
