# A validator's processor time per order

Status: current.

## Problem

1,000,000 orders/s on 8 vCPUs allows 8.0 µs per order, and 450,000 with three validators per machine allows 5.9. With 34 validators on a machine each,
494,000 orders/s at one per signature took 8.7, and the hypervisor took 0.7 more. Parallel rules do not lower that total.

| Work | Per order | Roofline, ns | Measured, ns |
|---|---|---|---|
| Executor and its workers | See [execution-capacity](execution-capacity.md) | | 2,630 |
| Checkers | 47% of the signatures, each 1.3 square roots and 26 point additions; one decoding | 300 | 1,150 |
| Gateway | A 34th of the orders, each with a signature, state lookups and a proof of 1 kB; two scans of all receipts | 100 | 1,230 |
| Network threads | 229 bytes through AES-GCM; the batch's digest | 170 | 570 |
| Log writer | 188 bytes, copied twice and checksummed | 50 | 360 |
| Hasher | About two nodes of 256 bytes, inferred from the profile; 50 bytes of results | 170 | 340 |
| Mempool | Two walks over the batch | 10 | 280 |
| Outside the process: interrupts and the test network's tunnel | | | 2,150 |

The rooflines use one idle core's speed from [ed25519-kernel](ed25519-kernel.md) and [sha256](sha256.md), 2.6 GB/s for AES-GCM and 10 GB/s for a copy.
A vCPU is half a core. With 100 validators the gateway's share falls to about a third, but there are three times as many batch messages.
A fit to three runs gives 33 µs of the bulk thread for each message and 3.8 ns for each byte.

No byte is hashed twice for one purpose:

| Bytes | Hashes |
|---|---|
| A request's body | SHA-256 for the batch's digest (80 ns with the signature, one chain) and for the request's id (16 lanes); XXH3 in the log |
| Its signature | The batch's digest; XXH3; its first half in the checker's SHA-512 |
| A receipt | SHA-256 for the results tree; XXH3 |

## Each change by itself

All on a shared Zen 5 machine with a load average of 20 to 140, and no cycle counters. The variants ran at the same time, and those
of signatures, integers and huge pages shared one vCPU. Figures are CPU time in three runs, unless stated.

| Kept | Before | After |
|---|---|---|
| [Packed requests](request-packing.md), bytes per order on a link | 98 to 121 | 90 |
| [Sorted terms](batch-verification.md#sorted-terms), ns per signature in batches of 2,000 with IFMA | 1846, 1891, 2097 | 1781, 1858, 2035 |
| The same with AVX2 | 9749, 7206, 7590 | 8443, 6119, 6559 |
| [Fused multiply-adds](ed25519-kernel.md#avx2) with AVX2 | 7938, 7747, 5958 | 6171, 5582, 4774 |
| Trusted batches in their own jobs: a batch of 900 signatures against one of 2,000, with IFMA and with AVX2, in one run | 2080; 5723 | 1897; 5042 |
| Hashing nodes of one size without per-lane state, with prefetches between the blocks: the hasher, ns per order | 524, 537, 602 | 385, 492, 513 |
| A prefetch in the walk over a batch or over receipts: the checker without signatures, measured together with the rejected integer codec | 280, 281, 327 | 218, 233, 240 |
| No pass that counts a batch's requests, and a prefetch of the next messages to hash: the same checker, sharing one vCPU | 191, 210, 203 | 173, 190, 182 |
| No oversize threshold in jemalloc: page faults in 5 s with blocks of over 100,000 orders, in one overloaded run each, which committed 178,000 and 136,000 orders/s | 59,054 | 23,674 |

The hasher gained nothing without AVX-512 (663 to 737 ns before, 715 to 827 after, with the executor slower by as much). The allocator's setting changed nothing in
`execution_benchmark`. The gateway's cache of recent results grew from 4 to 32 MiB without a measurement, because the profile showed lookups hashing
blocks that they had read back from the disk. The prefetch of dictionary slots is unmeasured too; their cache misses took 55 ns per order on 100 validators.

On 100 validators at 200,000 orders/s, before the last prefetches, a validator took 1.49 cores against 1.55 earlier, in one run each and with other changes between them. The
checkers fell from 0.29 to 0.24 cores and the bulk thread from 0.19 to 0.17; the hasher stayed at 0.11. **These gains are far too small for the targets.**

| Rejected | Without | With |
|---|---|---|
| LEB128 without branches, ns to write an order's events | 120, 130, 78 | 120, 129, 77 |
| To read them, with random lengths | 145, 152, 120 | 131, 140, 101 |
| To read them in `gateway_benchmark`, where the branches are predictable | 111, 123, 115 | 160, 149, 139 |
| Huge pages for the whole heap: the executor, ns per order | 2663, 2690, 2505 | 2675, 2720, 2502 |

| Not built | Estimated gain, ns per order | Reason |
|---|---|---|
| [A hash of the changed words](state-hash-per-block.md) | 200, or 400 without AVX-512 | 2 to 4% of the total, for a second state hash. Incremental snapshots also need a manifest at every height |
| A tree hash as the batch's digest | 45 | It changes a documented digest, and old batches need the old one |
| AES-GCM with VAES | 50 | OpenSSL 3.0 lacks it, and the project's kernels handle no secrets |
| Weights of 64 bits in a batch | 60 | It raises the probability of a wrong verdict from 2^-126 to 2^-62 |
| A cache of decoded keys for batches | 45 | A shared cache for 5% of a check |
| `O_DIRECT` for the log | 140 | See [log-writes](log-writes.md) |
