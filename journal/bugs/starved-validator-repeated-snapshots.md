# A starved validator downloaded snapshot after snapshot

**Found by** runs of 100 validators on shared machines. Three validators on a slow one never caught up. A validator that was 20 large blocks behind began a download of 20 s, so 33 crashes stopped commits for 17 s.

**Cause.** Any gap of over `snapshot_sync_gap_bytes` called for a snapshot, whatever that cost on this machine. The gap that grew meanwhile called for the next, and a running download was never questioned.

**Fix.** [The node compares measured speeds](../snapshot-or-blocks.md#a-validator-that-is-short-of-processor-time), repeats a snapshot only if it can follow the chain afterwards, and decides again when nothing commits.

**Tests.** `LaggingValidatorTest` and `CatchUpEstimatorTest`.

**Cost.** A machine that stays too slow lags by up to 10 minutes instead of one download. A running node with a gap of one to eight snapshots executes blocks for a second before it decides.
