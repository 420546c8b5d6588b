# A catalog without a shared mutex

Status: current.

## Problem

Storage's three components and the gateway shared one mutable catalog and its caches under a mutex. The log writer avoided the mutex through a
queue, and readers released and retook it around every read of an index.

## Options

| Option | Verdict |
|---|---|
| A replica for each component, fed by messages | Not built. It triples the table's memory, and the gateway's threads would still need the mutex. |
| One owning component, which sends views to the others | Not built. The background writer would publish a commit only after its own fsyncs, and the log writer would have to read indexes. |
| Copy the whole table for each view | Not built. A year of history has hundreds of thousands of segments. |
| Persistent trees, and one atomic pointer to the current view | Chosen. |

[disk-writes.md](disk-writes.md) expected that files would need reference counts. They do not: a read that a removal overtakes fails, finds that the current
view no longer lists that copy, and tries again. Sealed files are opened for each read, so no idle reader keeps a pruned file's space.

The pointer is the one mutable thing that is left. Copying it takes a spinlock for a few instructions. A reader replaces it only to report damage, which
has to be visible to that reader's next attempt.

The first version kept each interval's segments in a vector. A start with 770,000 copies of one range then took quadratic time, so they are in a tree too.
That start now takes 10 s, and the node then has 700 MiB resident, against 337 before.

The log writer took 0.60 ms of CPU per block before and 0.57 after, in single runs of four validators at about 107 blocks a second.

## Details at release 0.5.0

### Readers

The *catalog* maps heights to segments. Its readers, the gateway among them, take an immutable *view* of it, and each component has its own
cache of indexes and decoded blocks. A change publishes a new view, which shares all unchanged tree nodes with the old one. No thread
therefore waits for another's lookup or I/O, and only a start visits every segment.

A view may name a segment that has since been compacted or pruned. The read then fails and is repeated with the current view. A reader that
finds damage publishes a view without those heights. While they have no other copy, the read is repeated every 5 s, because its error may pass.
