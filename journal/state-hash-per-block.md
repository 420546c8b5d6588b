# A Merkle root at every height, not a hash of the changes

Status: current.

## Problem

The hasher takes a fifth to a quarter of execution's processor time. A prototype hashed only the 64-bit words that a block changed, which cut the
hasher from 540, 601 and 576 ns per order to 167, 187 and 182 on a 2.1 GHz Xeon. Snapshots would then need a Merkle root of their
own, computed in the background at agreed heights and certified in a later header.

## What it could gain

CPU ns per order for the whole hasher, results tree included, at one order per request and constant prices. Single runs on a loaded Zen 5 machine:

| Orders per block | Hasher | Executor |
|---|---|---|
| 250 | 1,328 | 4,177 |
| 20,000 | 365 | 1,656 |
| 100,000 | 296 | 1,980 |

Blocks are large when capacity matters, and then many changes share a page or an inner node. At the prototype's ratio the gain is
0.2 to 0.25 of 8 cores at 1,000,000 orders/s, before the cost of the background tree. None of it is on the executor's thread, which is the limit.

## What it would cost

These were argued from the code, not measured.

| Option | Cost |
|---|---|
| Snapshots only at agreed heights | A stalled chain certifies no later header, so the last certified snapshot state must stay pinned at all times. While a pin is held, the executor unlinks every replaced page version, and memory grows by each page changed since. A restart or rejoin replays from that height, not from any commit. An agreed height may commit as an ancestor, without a certificate of its own |
| A snapshot as a checkpoint plus the changes since, at any height | The same permanent pin, and the changes kept in memory. With checkpoints a second apart, the tree and the change hash together cost about as much as the tree does now |

Either adds a second definition of the state hash, while the first must stay for the blocks of rules versions 1 and 2.

## Choice

The state hash and the snapshot format stay as released.

The decision was made before the hasher was measured without AVX-512. There it took 670 to 700 ns per order with moving prices, so the gain would be about
twice as large. [Interleaving two messages](sha256.md) recovers a part of that.

It was reconsidered once total processor time became the limit, and [stands](cost-per-order.md): the gain would be 2 to 4% of that total.
