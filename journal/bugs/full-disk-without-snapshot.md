# A retention limit did not recover a disk that filled before a snapshot

Status: fixed. Found by the independent, model-run storage test.

## How it showed

After a disk filled under heavy load, every start with `retention_bytes` exited, and the history kept its size.

## Cause

Pruning stops at the stored snapshot, and a new snapshot needs free space.

## Fix

If the limit ends above the stored snapshot and the log is complete from there, every stored result is either beyond the limit or recomputed by the replay.
The start therefore removes the results segments, and the replay writes only the results within the limit. Removing blocks instead would rely on peers, whose disks may be full too.

The first version compared the limit with the blocks' size alone. The independent, model-run test of this fix showed that a limit of 60% of the history then freed nothing.
Scaling by the whole history's share of results pruned too much when the old blocks had the large results. The estimate now adds each segment and index file.

## Test

`FullDiskTest.DiskWithoutAFreeByteOrASnapshotRecoversWithALimit`.

## Cost

None. The node still stops if the snapshot is larger than the removed results.
