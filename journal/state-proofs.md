# Proofs of the state

## Problem

A fill had a proof, but a balance, an open order and a book did not. The clients compared up to 67 nodes' answers instead. With one
endpoint they lowered that requirement to one, so a proxy that multiplied `collateral` by ten was believed, and `furrow account` exited with 0.
The state hash could not help: it covered C++ bit fields at positions that depended on the genesis, no index was hashed, and the hasher
overwrote the committed height's tree with that of a later block.

## Options

Only the chosen options were built. The others were rejected by reasoning, so they have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| What a proof holds | Whole pages, on which the client evaluates the query. One multiproof serves every statement, and a page cannot be repeated, so counting records needs no check for duplicates | A format for each statement, with lists of slots: each needs its own checks for repeats and ranges in each client |
| Completeness of an account | The counts in its records | A hashed list of its orders would let parts come from different heights, but each cancel would change three pages instead of one |
| Paging | Slices of the sorted pages at one height. The prover keeps the page indexes and pins only hashed pages | Pinning the whole committed state for 10 s retains every later undo log, an estimated 5 GB at 500,000 actions/s |
| Absence of a key | Links in the order of the keys' SHA-256 digests | The order of the keys themselves. The index has 63 bits for a prefix, and whoever pays for a transfer chooses the recipient's bytes, so one account's creation could scan any number of others |
| Old inner nodes | A second `PageMap`, whose pins and garbage collection already existed. A node's first copy also marks it dirty, which replaced the hasher's bitmaps; and the manifest is now read from the tree only for a snapshot | Recomputing the lowest level for each proof, which hashes eight pages for each proven one on the gateway's threads |
| Books | The markets take turns over 250 ms | Copying all 400 in one block, about 1 ms, would fall on 4% of the daily load's blocks and so raise its p99 |
| Cancelled orders in a book | Visit up to 256 orders of a side, only while any await removal, and flag the copy beyond that | Skipping the copy, which a large cancel-all could use to make every book too old |
| Complete market streams | Each block's event count and the previous height with an event | Running counts or hashes. A cursor is a height, so a client that resumes would also need the count at its cursor, and no node has that old state |
| Order quantities | Six-byte integers, which keep an order at 64 bytes | Eight-byte ones need 128 bytes, and double the largest table |

An order has only six reserved bytes. The plan was twelve, for its original quantity and creation time, but `closing_lots` took six.
Packing its four flags frees three more. The 14.7 million pages after the orders are free for further tables, such as trigger orders.

The first design of the streams had a gap: a header has no rules version, so a client could not tell a block of the old rules from one
whose count was withheld. `upgrade_height` closes it.

## Cost

`execution_benchmark`, with 1 million accounts, 400 markets and 2 million resting orders, and without signature checks. The three builds
ran at the same time on three vCPUs of a 32-vCPU Xeon virtual machine, and changed cores between runs. Compilers kept its load between 7 and 180,
and about 1% of the CPU time was stolen, so the times show only large differences. Each cell is the median and range.

| | Before | Versioned tree alone | With the records, book copies and stream events |
|---|---|---|---|
| CPU ms for a block of 200 actions, p50; six runs | 1.41 (1.15-1.52) | 1.44 (0.94-1.65) | 1.70 (1.35-2.04) |
| The same, p99 | 2.28 (2.11-2.45) | 2.25 (1.82-2.55) | 2.61 (2.32-3.21) |
| Executor, ns per action in blocks of 20,000; three runs | 2426 (2057-2513) | 2647 (2062-2965) | 2374 (2173-2716) |
| Hasher, likewise | 450 (399-491) | 630 (521-685) | 624 (592-674) |
| State, MiB | 601 | 601 | 765 |
| Snapshot, MiB | 122 | 122 | 143 |
| Its restore on one thread, s | 2.0 (1.9-2.6) | 2.2 (1.9-2.7) | 2.9 (2.5-3.6) |

In a profile of the small blocks, the book copies had 2.8% of the samples. Execution is about a tenth of a validator's CPU time at the daily
load, so a fifth more is an estimated 2% of the whole. That was not measured on a cluster. The hasher's 40% on large blocks is the clearest cost.

`prove_accounts` builds and encodes the proof of a uniformly random account with its orders in 12 µs (7 to 14, four runs). The mean proof has
5.3 kB, and C++ verifies it in 25 µs (16 to 26), without the certificate.

## The command line

A proof's age is the only defense against a node that replays old state, and it needs the client's clock. During a halt, or with a wrong clock,
no proof is recent. A node answers `latest=true` only if it lacks no committed block, so the highest of f + 1 proofs is current without any
clock. A single endpoint's report of a halt used to be believed. It is now an error, because a replaying node looks the same.
