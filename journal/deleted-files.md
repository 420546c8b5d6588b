# A node whose files were deleted stayed ready

**Found by** reading, in the independent, model-run storage test. Unit tests reproduced it.

**Cause.** Writes and fsyncs of an unlinked file succeed, so the node went on voting into a log that no restart would find. A deleted sealed
segment was noticed only by a read, so the node looked complete. After a deleted snapshot it kept pruning up to that snapshot's height. A deleted index file, which is harmless,
stopped the node when pruning tried to remove it.

**Fix.** Before it prunes, the snapshot writer checks that the snapshot exists, and every 5 s it compares the directory's listing with the catalog. A sealed
segment's heights become missing, and sync downloads them. A segment in use stops the node, because its safety record cannot be downloaded. A removal accepts a missing file.

A check of the link count after each fsync would close the window of 6 s, but covers no sealed file. A validator that loses its disk counts among the f anyway.

**Test.** The four tests of `RetentionTest` with "Delet" in their names.

**Cost.** One directory listing every 5 s and one `open` a second, on a thread that no vote waits for.
