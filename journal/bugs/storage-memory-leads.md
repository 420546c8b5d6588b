# Two suspected unbounded buffers in storage are bounded

**Found by** reading, in the independent, model-run storage test. Neither is a bug.

`ReadCache` is limited in entries, but each entry is limited in bytes. A `History` holds 4 decoded runs of at most `kMaxArchivedRunBytes` (1.5 MiB) of batches and
results; a larger commit is archived without a run, and is never cached. It also holds 16 indexes, and a segment is sealed at 8,192 entries.

`StoreBatch` has no limit of its own behind a stalled disk. Consensus, however, stops executing once storage reports no progress, sync then finds the node 3 s behind, and the mempool
sends no `StoreBatch` while it is syncing. The queue therefore holds a few seconds of batches. In the independent, model-run cluster test, memory levelled off near 520 MiB behind a stalled disk.
