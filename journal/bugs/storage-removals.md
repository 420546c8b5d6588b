# Why each removal in storage is safe

Status: current.

Several bugs deleted results on the belief that they existed elsewhere. This is every place in which storage removes, cuts or replaces a file.

| Place | What goes | Why it is safe |
|---|---|---|
| Recovery, torn tail | The bytes after the last valid record | They hold no record. After a read error nothing is cut. It was [unsafe](damage-taken-for-torn-tail.md). |
| Recovery, damaged file header | An unsealed segment that ends with its header | It has no record. A longer one was removed too, and is now renamed. |
| Recovery, leftovers | `snapshot.tmp`, spares, recycled segments, index files without a segment | None is ever read. A segment is recycled only after its archive and index are durable. |
| Recovery, failed starts | An empty segment, or a log segment that the next repeats | The later segment is fsynced and compared record by record. |
| Recovery, index file | That of a segment that is scanned | The scan rebuilds it. |
| Sealing | The bytes beyond the written size | They are the unused end of a spare. |
| Rewriting an archive's index | The previous index | Without one, a start scans the archive. Sources go only after the new one is durable. |
| Compaction | A log segment and its results | Every commit that needs it is durable in an archive. A failed read [hid such commits](read-errors.md); those files now stay. An earlier archived copy [may be damaged](compaction-deleted-repairs.md), and is now read first. |
| Full snapshot | The previous snapshot file | The results up to the new height are fsynced before the rename. For a downloaded state, sync decides. |
| Abandoned snapshot | The unfinished file or delta | No reader counts it. |
| Pruning | Whole segments at or below the snapshot | The operator's limit is exceeded. The measurement was [wrong](repeated-pruning.md). |
| Start on a full disk | The results segments | Each result is [beyond the limit or recomputed](full-disk-without-snapshot.md). |
| History index | Merged, damaged or pruned runs | The index is derived from the results. |
