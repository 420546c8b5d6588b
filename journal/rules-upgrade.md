# Changing the rules of a running chain

Status: partly superseded by [second-rules-upgrade](second-rules-upgrade.md).

The switch and the conversion remain. The old rules now run on the current containers instead of an index of their own.

## The problem

The solvent trading rules change results and the state layout, and release 0.1.0 has no version in its blocks. Its chains had
to adopt the new rules without the old binary, without an agreed height, and without losing a block that may have committed.
A network that is killed under load holds certified blocks that nobody has committed yet, and the votes that commit them sign
their execution headers. So the new binary must be able to compute old headers.

## Where the rules switch

| Option | Verdict |
|---|---|
| Export the state and start a new chain | Rejected: a new chain id invalidates signatures and proofs, and operators must agree on the last block |
| An activation height or time in a file | Rejected: operators must agree on it, and the old rules stay exploitable until then |
| Each block names its rules, and validators vote only for the current version | Chosen: consensus picks the switch as it picks any fork, so it needs no new safety argument |

A version 1 block starts with its height, which is never 0. A leading zero byte therefore marks the new encoding, and stored
blocks keep their ids without any rewriting of the log.

A snapshot's manifest has a format version, but the state hash does not cover it, so a lying peer could choose the layout
with which a node reads certified pages. The rules version is in the first page of the state instead.

## The old rules

A copy of the released exchange would have been about 3,800 lines, with its prefetchers, specialised indexes and drift bounds.
Only the hashed tables and the results are fixed, so `src/migration` is a second implementation with one generic ordered index
and a plain valuation cache. With the old genesis, request log, queries and export it has about 2,100 lines.

Its headers equal the released executor's on 3,000 random histories of 120 blocks each, with discarded forks, small limits and
extreme values. It replayed 181 blocks, with the end of a 2-million-order preload and 35 s of 20,000 orders a second, in 10 s
including the restore. Under load a restart replays about 45 s of history at most, so that was left as it is.

Standard containers were considered for its indexes and not built. They would need a rebuild after each discarded block and a
separate path for queries from other threads, and the store's derived tables give both for free.

## The conversion

Rewriting the pages in place would have tied the new layout to the old one's address ranges. The conversion instead fills a
second store from logical records. That costs memory for a moment (1.2 GB against 0.45 GB with 2 million orders) and about 4 s.
The converted state is kept when the first new block is discarded, because 4 s exceeds the view timeout, and each view change
would otherwise start the conversion again.

Four validators on one busy 32-core machine, with 1 million accounts and 2 million resting orders, were killed at 20,000 orders a
second and restarted on 0.2.0. Each took 4 to 10 s to restore and replay, and the last had caught up after 14 s. On 100 validators over
34 machines, commits paused for 12 s. Two did not come up, because the old process still held the lock on their data directory.

## The chain id

The id of version 1 is the hash of the binary genesis, so each new parameter would have broken every client. The id of version 2
is the hash of the canonical JSON, which a client computes in three lines without a schema.

## What failed

libfaketime hangs the released binary at start, with a report of recursive calls to `clock_gettime`. The archived network was
written under datefudge. It needs a past date because a chain does not continue before its last block's time.
