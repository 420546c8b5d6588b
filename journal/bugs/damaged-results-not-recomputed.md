# Damaged results stayed lost although all blocks were intact

Status: current.

The test `forced_replay_takes_snapshot` flipped a bit in the results of a follower that keeps everything, behind validators that prune. The documented remedy was to remove the snapshot and force a replay. The follower
downloaded a snapshot instead, and the fill stayed `unknown` on every node. The gap poll counted a peer's "pruned" as a large gap, although the node's own log had those blocks.

Two changes fix it. While its own log has the next block, a node compares that log with `snapshot_sync_gap_bytes`, whatever its peers have pruned. And the remedy is no longer needed: the *replayer* recomputes results that no peer serves,
while the node runs. In that test's set-up, on four shared cores, the fill was served again 9.7 s after the first query for it. [last-copies.md](../last-copies.md) has the options.

`DamagedResultsTest` and `HistoryTest.OwnLogIsReplayedUpToTheThresholdAlthoughPeersHavePrunedIt` check it. The cost is one idle thread, and during a replay one core at a low priority and the memory of a second state.
