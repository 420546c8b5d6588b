# Flat hashed tables, a replica, and stage threads

## Problem

The rules' thread reached each hashed record through a page handle, and copied 256 bytes at a page's first write. Its
other threads met it at a barrier after every window.

## Measurements

`execute_blocks` with 5,000 actions in each 10 ms block, one per request, sessions on and 2 million resting orders. Times are ns per
action. The runs had three cores of a loaded 32-vCPU virtual machine, whose stolen time was not recorded.

| One thread, in concurrent pairs | Executor, elapsed | Hasher, CPU | Peak resident memory | `run_small_validator/100`, ms |
|---|---|---|---|---|
| Copy-on-write pages (e05a6e5c) | 3875, 3256, 3223 | 843, 689, 676 | 1.52 GiB | 9.0, 7.7, 6.1 |
| Flat tables and replica | 2966, 3263, 2575 | 961, 1239, 873 | 2.10 GiB | 8.6, 8.1, 8.5 |

Both end with the same execution header. The page copies have moved to the hasher, and the hashed records are in memory twice.

| Three threads, two runs each | Executor, elapsed | Executor, CPU | Hasher, elapsed | Hasher, CPU |
|---|---|---|---|---|
| e05a6e5c | 2162, 2318 | 3746, 3989 | 467, 462 | 804, 799 |
| ea1c6844: also flat indexes, stage threads and lazy session lookups | 2036, 1903 | 2633, 2515 | 697, 706 | 1143, 1154 |

The last three changes were not measured separately. The sum of both elapsed times, which a single block waits for, has not improved.
The target of 550 ns is missed. The estimated floor of the rules is 160 to 270 ns: 20 prefetched misses and 1,480 instructions in a
prototype without sessions. No profile of the new executor has been taken yet.

## Options that were not built

| Option | Reason |
|---|---|
| An undo log for hashed records | The replica already has the old pages, and discards are rare |
| A second set of indexes for readers | It doubles their memory and their updates. Readers follow the undo links instead |
| Admitting the next block while the rules run | The block's order depends on which requests the previous block executed |
| Stages that exchange whole blocks | A block's latency would be the sum of the stages |

## Details at release 0.5.0

### The executor's contract

The executor returns to its input after about 512 actions, so a commit never
waits for a large block to finish.

The shadow states form one chain. A block from another branch discards the states above its parent, newest first; if a
discarded block returns, it executes again. Blocks from sync take the same path, but skip the signature checks: the
certified header says which signatures were invalid.

Every block from consensus gets an answer: its header, or a refusal. Execution refuses a block if its backlog is full, if the block
does not extend the shadow chain, or if the block is discarded before it has a header. It then reports when the branch can be sent
again, so consensus needs no timer for that.

A validator whose own header differs from a certified one commits nothing further. It exits with the height and both sets of
hashes in the error message.

### Limits

| What | Setting | Default | At the limit | Metric |
|---|---|---|---|---|
| Batches waiting for the checkers | `execution.max_checking_bytes` | 24 MiB | A new batch is checked only when a block lists it, and waits for its turn. A discard cancels the checks that its block started | `furrow_execution_checking_bytes` |
| Batches with cached checks | `execution.max_prepared_bytes` | 64 MiB | The oldest is evicted, as is any after `max_request_lifetime_ms` of block time | `furrow_execution_prepared_bytes` |
| Queued and executed blocks above the committed one, at 16 KiB plus payload each | `execution.max_backlog_bytes` plus the genesis `max_uncommitted_bytes` | 192 MiB | While a commit is pending, a block from consensus is refused. Otherwise it executes, because only further blocks can commit the others. Sync has its own window | `furrow_execution_backlog_bytes` |
| Blocks waiting for the hasher | | 4 | Execution waits | |

`furrow_state_bytes` is the memory of the tables, of their undo logs and of the pages that snapshots retain, and `furrow_shadow_states` is the length of the
shadow chain.
