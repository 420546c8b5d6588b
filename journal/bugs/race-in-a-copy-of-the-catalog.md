# A copy of the catalog was changed after its original was released

**Found by** `test_empty_disk_restores_a_snapshot_from_peers_that_have_pruned` under ThreadSanitizer. No release had it.

**Symptom.** Each validator reported data races between the log writer and compaction in `PersistentMap`.

**Cause.** To verify an archive's results, `select_copy` copied the catalog's view, released it, and changed the copy. `PersistentMap` changes a node in place once its
count is 1. After the log writer had replaced the view, that could be a node which it had just read, and nothing ordered the two accesses.

**Fix.** The original view lives until the changes end, as the map requires. It costs nothing.

**Test.** The same one, which CI runs under ThreadSanitizer.
