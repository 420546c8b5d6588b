# A snapshot download skipped the replay that lost results needed

**Found by** the independent, model-run storage test. Two validators of four lost power at 150,000 orders/s, and the other two 3 s later. 82 committed
results were then `unknown` on all four, although every disk had their blocks.

**Cause.** Results above the snapshot are not fsynced, because a replay recomputes them. But sync skipped the replay whenever peers called the gap large,
and the downloaded state replaced the only one from which they could be computed. The peers' copies were unsynced too.

**Fix.** `StorageOpened` lists the stored commits above the snapshot that lack results. While any is left, the size of the gap starts no snapshot download.
The replay recomputes them. If the gap is large, backfill also fetches and fsyncs a peer's copy meanwhile, so a node with a damaged snapshot need not replay from genesis.

| Rejected | Why |
|---|---|
| Fsync results with each commit | A second file in every commit's fsync |
| Never download while the own log covers the gap | A node with a damaged snapshot would replay its whole history, and a log that covers half of the gap would still be skipped. |
| Ask peers whether their results are durable | A faulty peer says yes. |

## Every place in which sync skips a replay or replaces a state

The invariant: a node that has reported a result holds it durably, or a durable snapshot and every block from there to it.

| Place | Why it is safe |
|---|---|
| `choose_first_snapshot` prefers a download to the stored snapshot | Only if no stored commit lacks results. Recovery has fsynced those that it found. |
| `needs_snapshot`, for a large gap | The same condition. Results of the running process are fsynced before the new snapshot is renamed, and until then the old snapshot stays. |
| `check_stall`, when blocks are unavailable | With results missing, only at a hole in the log that no peer fills, so the replay could not reach them anyway. A hole is disk damage, or lies below commits that were withheld from clients. |
| A damaged stored snapshot is discarded | It recomputes nothing. The replay starts at genesis, under the same rules. |
| A restore discards queued and shadow blocks | None of them was reported as committed. |
| A restore drops voted blocks from the checkpoint | This was unsafe too, found by reading. Faulty leaders could hide a commit certificate from consensus, announce it to sync only, and offer its snapshot during a stall, so that every honest validator skipped the block. Sync now passes announced certificates to consensus. |
| Commits above a downloaded state that is not durable | They are [withheld](downloaded-state-served-before-durable.md). |
| A power loss during the replay, the download or the snapshot's write | The old snapshot and log are untouched, and the next start computes the list again. |
| Backfill | It only adds records, and fsyncs them before they are served. |

**Tests.** `HistoryTest.LostResultsAreRecomputedBeforeASnapshotIsDownloaded`, `ReplayIsSkippedOnceTheLostResultsAreDownloaded` and
`RecoveryTest.PowerLossesBeforeAndAfterASnapshotDownloadLoseNoResult`. The simulator had checked only that the history is whole at the end, which
needs every copy to be lost at once. It now checks the invariant at each restart of each host, and so catches the planted bug `snapshot_skips_lost_results`.

**Cost.** After a power loss and a long outage, a node restores two states instead of one, and holds both during the download.
