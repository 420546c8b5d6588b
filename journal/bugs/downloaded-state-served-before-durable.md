# A downloaded state was served before it was durable

**Found by** the independent, model-run storage test. A node served height 3108, lost power, and came back at height 0.

**Cause.** The log writer announced a restored state when it had only scheduled its snapshot. No replay could reach that state or any later commit.

**Fix.** Until the snapshot is durable, storage sends the gateway `CommitWithheld` instead, which releases the older state views and shows nothing. Then it
announces the latest commit as a restored state, and streams continue from the history. Sync reports `syncing` meanwhile, but consensus and the mempool
go on. A snapshot that was abandoned for lack of space is retried each `snapshot_period_s`.

| Rejected | Why |
|---|---|
| Queue the commits | Each holds its blocks and a state version, for seconds at 200 blocks a second. |
| Delay the votes too | A quorum may need this validator within 5 s. |
| Fsync the results meanwhile | The state and `committed_height` would still go back. |

**Tests.** `HistoryTest.DownloadedStateIsReportedOnlyOnceItIsDurable`, `HttpTest.ShowsWithheldCommitsOnlyOnceTheirStateIsDurable`, and the simulator's
planted bug `downloaded_state_reported_before_fsync`.

**Cost.** State queries start later by the snapshot's size divided by `snapshot_write_bytes_per_s`: about 3 s with 2 million resting orders.
