# A healthy node reported unreadable heights

Status: current.

In five runs on 100 validators, nodes without retention or damage logged "stored heights … are unreadable: segment … is pruned or missing". The guess was a read that compaction had overtaken, but that case was handled.

An index entry names only the lowest segment that its commit uses. When compaction skipped that segment and removed a later one, the commits with batches in the later one stayed listed, beside their copies in the archive.
The first read failed, marked their segment as damaged, and then found the archived copy. Nothing was lost, but the mark kept segments from being compacted until the next start.
`CompactionTest.CommitWhoseBatchesWereArchivedIsNoDamage` builds that sequence. Whether it caused all five reports is not known.

A read that fails because a segment is gone now counts as damage only if no other copy has its heights. That costs nothing.
