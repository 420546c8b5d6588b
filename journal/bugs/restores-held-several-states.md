# A node that downloaded a snapshot held two or three states

**Found by** runs of 100 validators: 4.6 GiB against the others' 2.05, and over 9 against 4.4. On one machine, a validator with an eighth of a core reached 2,893 MiB against its peers' 1,240.

**Cause.** The new state was built beside the old one. The gateway then kept the old one until the new one was durable, and the snapshot writer kept the one that it was writing. That thread has the lowest priority, so on a starved machine
the next restore came first, and made three.

**Fix.**

1. A node with a state of over 64 MiB verifies the chunks and keeps them encoded, at a third of their size. It can still return to the blocks.
2. After the last chunk, execution drops its state and sends `StateReleased`. The gateway keeps only the header, and storage drops its delta's base and an unfinished snapshot.
3. No further snapshot is chosen before the last is durable, unless the chain waits or the blocks are gone.

The same run then peaked at 1,576 MiB. With the third step alone it reached 2,356, and 3,236 once the chain waited.

**Rejected.** Dropping the state when the download starts leaves no way back if it fails. Giving the gateway the genesis state instead would lower its committed height.

**Tests.** `ReleasedStateTest`, `LaggingValidatorTest.ReleasedStateIsNotRetainedByAnUnfinishedSnapshot` and `.NoSnapshotFollowsOneThatIsNotDurable`. Two thirds of the simulator's seeds release every state.

**Cost.** The chunks are decoded twice. From the release until the new state is durable, the node ends its streams and refuses proofs as `syncing`. While it builds the indexes, it admits every order optimistically, and cancels have no priority.

**Limit.** A pin for a peer's download still retains the old state's hashed pages until it ends.

## Stored blocks were refused too

The independent, model-run test `large_state_restore_refuses_proofs_and_history` found that `/v1/blocks/{height}` was `syncing` for those 2.8 s. The router refused every query on a released state, although the block routes read only its header.
They now run, at no cost (`ReleasedStateTest.StoredBlocksAreServed`); that test's 77 block queries were all answered.

Proofs remain open (`ReleasedStateTest.ProofsAreServed`). Proving from the downloaded state was not built: it does not exist during the rebuild, and afterwards it shows a height that a restart could not reach.
