# Packing requests for one connection

Status: current.

## Problem

A request with one order has 120 bytes: a signature of 64, a key of 32, about 11 of nonce, expiry and framing, and the action. At 1,000,000
orders/s that fills a 1 Gbit/s link. Zstandard saved a sixth, but only in batches of 8 KiB or more, and nothing in a proposal. At 200,000 orders/s
on 100 validators, a validator received 127 bytes per order.

## Options

| Option | Verdict |
|---|---|
| The account's id in place of the key, inside the batch | Not built. The key is part of the signed bytes, so computing a request's id or checking its signature would need a state that has the account. Checks run before a block exists, and on validators that lag or have an empty disk. Two forks can give one id to different accounts, and a revoked trade key leaves the state. A claim about a batch's signatures would hold for one state only, and history could not be verified without a replay |
| A dictionary within each batch | Not built. It is what Zstandard finds already: 100 bytes in batches of 200, and 98 in batches of 1,000 |
| **A dictionary for each connection** | Chosen. A connection is ordered and reliable, so both ends agree without any chain state. Batches, digests and the log keep their released bytes |

## Results

`network_benchmark` sends the default workload's requests over one link. Any account may use any validator, which is the worst case for
the dictionary. Bytes per order, which do not vary between runs:

| Orders per request | Per batch | Encoded | Zstandard | Packed |
|---|---|---|---|---|
| 1 | 50 | 120.9 | 120.9 | 91.1 |
| 1 | 200 | 120.2 | 100.2 | 90.3 |
| 1 | 1,000 | 120.0 | 98.4 | 90.1 |
| 10 | 200 | 22.9 | 22.9 | 19.9 |
| 10 | 1,000 | 22.7 | 16.9 | 19.6 |

An account id would give about 83 bytes. In the last row packing loses, because Zstandard also compressed the actions; such a load needs only
40 MB/s at 2,000,000 orders/s, so Zstandard was not kept for it.

Both ends of one connection together took 66 to 106 ns per request, in one run on a loaded Zen 5. Decompression took 51 to 78. Packing thus saves
bytes, and processor time only through TLS and the kernel. The dictionaries take up to 256 KiB for each peer.

## The disk

The log still holds 120 bytes per request. A record must be readable by itself after damage to any other, which excludes a dictionary across
records, and [archives](disk-writes.md) already compress the keys of a run together.
