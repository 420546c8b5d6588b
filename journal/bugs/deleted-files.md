# A node whose files were deleted stayed ready

**Found by** reading, in the independent, model-run storage test. Unit tests reproduced it.

**Cause.** Writes and fsyncs of an unlinked file succeed, so the node went on voting into a log that no restart would find. A deleted sealed
segment was noticed only by a read, so the node looked complete. After a deleted snapshot it kept pruning up to that snapshot's height. A deleted index file, which is harmless,
stopped the node when pruning tried to remove it.

**Fix.** Before it prunes, the snapshot writer checks that the snapshot exists, and every 5 s it compares the segments in use and 1,024 others with the catalog. A sealed
segment's heights become missing, and sync downloads them. A segment in use stops the node, because its safety record cannot be downloaded. A removal accepts a missing file.

The first version compared only names. An independent, model-run test of it rotated `*.log` as logrotate does, and the node stayed ready with no block in its directory, so sizes and the headers of segments in use count too. A second test showed that a truncation also loses the batches of the next segment's first commits, which are now read.
That check missed a partial truncation of a file in use, because the next write restored the size and left a hole. Each write now compares the size first. A segment then stops the node,
and a snapshot is written again. A truncation in the microseconds between that comparison and the write is still damage within a file, which only a read or the next start finds.

A check of the link count after each fsync would close the window of 6 s, but covers no sealed file. A validator that loses its disk counts among the f anyway.

**Test.** The tests of `RetentionTest` on deletion, truncation and rotation, and those of `SnapshotDeltaTest` on truncation.

**Cost.** Up to about 2,000 calls of `open` every 5 s, on a thread that no vote waits for, and one `lseek` per write.
