# Damaged results stayed lost although all blocks were intact

Status: current.

The test `forced_replay_takes_snapshot` flipped a bit in the results of a follower that keeps everything, behind validators that prune. The documented remedy was to remove the snapshot and force a replay. The follower
downloaded a snapshot instead, and the fill stayed `unknown` on every node. The gap poll counted a peer's "pruned" as a large gap, although the node's own log had those blocks.

Two changes fix it. While its own log has the next block, a node compares that log with `snapshot_sync_gap_bytes`, whatever its peers have pruned. And the remedy is no longer needed: the *replayer* recomputes results that no peer serves,
while the node runs. In that test's set-up, on four shared cores, the fill was served again 9.7 s after the first query for it. [last-copies.md](../last-copies.md) has the options.

`DamagedResultsTest` and `HistoryTest.OwnLogIsReplayedUpToTheThresholdAlthoughPeersHavePrunedIt` check it. The cost is one idle thread, and during a replay one core at a low priority and the memory of a second state.

## The first fix was incomplete

`forced_replay_takes_snapshot` later failed once more: the follower downloaded a snapshot, and the fill was still `unknown` after the test's 8 s. The first guess, a regression from the new choice between snapshot and blocks, was wrong.
A poll asks about all heights above the applied one, and its answers stand for a second. If the node reached the end of its own log within that second, "pruned" answers about heights inside the log counted as a gap above it.
The restore then discarded the stored blocks that awaited execution, and the replayer had to execute them from height 1.

With `sync.window_bytes` at 256 MiB, a build from before those changes also downloaded a snapshot, and served the fill 5 s after it was ready. The blocks stay on disk, so the fill is late, not lost.

Such answers now call for no snapshot, and the next poll decides. `HistoryTest.PrunedHeightsWithinTheOwnLogCauseNoSnapshotAtItsEnd` checks it.
If peers do lack the blocks above the log, the download starts up to 1 s later. Answers do not name their poll, so one that takes over a second can still cause the needless snapshot.
