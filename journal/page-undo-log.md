# One copy of the hashed tables

## Problem

With a [replica](executor-pipeline.md), a validator at the daily load peaked at 1,392 MiB, against 747 in release 0.4.0 and a limit of 1 GiB.
The resident pages of the executor alone, by table:

| Memory | MiB |
|---|---|
| Hashed tables: accounts 134, orders 124, owner keys 67, others 62 | 387 |
| The replica of them | 376 |
| Derived tables | 314 |
| State tree; heap | 52; 62 |

Maintaining the replica was also a third of the hasher's profile.

## Options

| Option | Result |
|---|---|
| Copy-on-write pages again | The rules' thread copies 256 bytes for each record, and follows a handle for each read. That cost about 15% |
| A replica of recently written pages only | The rules' thread must copy a cold page before it writes. Each version chain needs a marker for the flat page, and the hasher gains nothing |
| An undo log of whole pages | Reuses that of the derived tables, but reads three more cache lines for each record |
| **An undo log of cache lines, with one link for each page** | Chosen |

The earlier entry rejected an undo log because "the replica already has the old pages". It missed that the log makes the replica unnecessary: the hasher can read a page
as of its layer like any other reader.

A snapshot's pin lasts until the next snapshot, which is too long to keep a log of 80 bytes for each write. Before the hasher's thread releases a layer's log, it therefore copies the pages that such a pin
still needs. It stores each once, for the newest pin, and older pins search the newer ones.

The hash of a layer that is discarded before it is hashed is now unspecified. Nothing used it, and the next delta lists the layer's pages again.

## Result

5,000 actions a block on one thread. The two versions alternated every 20 blocks on one core of a loaded machine, and gave the same header.

| | Replica | Undo log |
|---|---|---|
| `furrow_state_bytes`, MiB | 1,509 | 943 |
| Hasher, ns per action | 904 | 728 |
| Executor, ns per action | 1,781 | 1,825 |

The executor no longer copies records after the block, but each first write now reads a link, which is one more prefetched cache miss.
