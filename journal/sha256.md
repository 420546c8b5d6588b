# Bulk SHA-256

Status: current.

## Problem

State pages, Merkle nodes and request identifiers are thousands of short independent messages per block. OpenSSL's SHA-NI
code takes about 42 ns per 64-byte block whatever the caller does, because one message is one dependency chain.

## Options

Nanoseconds per message, 1,024 messages per call, AMD EPYC (Zen 5, about 3 GHz). The machine was shared, and the same
binary varied by 30% between runs. These runs were consecutive, not alternating, so small differences are not reliable.

| Version | 65 B | 256 B | 4,096 B |
|---|---|---|---|
| EVP interface with a reused context | 128 to 139 | 244 to 248 | 2,670 to 2,710 |
| `SHA256_Init`, `SHA256_Update`, `SHA256_Final` | 88 to 127 | 217 to 277 | 2,700 to 3,330 |
| 16 lanes, first version | 47 to 62 | 107 to 138 | 2,510 to 3,830 |
| With a fixed order of additions and a prefetch | 44 to 50 | 89 to 110 | 1,180 to 2,140 |

- The deprecated low-level interface saves up to 40 ns per message, since OpenSSL 3.0 allocates a provider context in
  each `EVP_DigestInit_ex2`. Single messages use it.
- The first kernel gained nothing on 4,096-byte messages. The suspected cause is that 16 streams at that stride map to
  the same cache sets and defeat the hardware prefetcher. A software prefetch two blocks ahead was added together with a
  barrier that stops the compiler from reordering a round's additions (vector additions have a latency of 2 cycles on
  Zen 5). The two were not measured separately; only the barrier can affect the 65-byte column.
- Wrong guess: 10 ns per block, from 1,600 vector operations at 4 per cycle. The result is 18 to 22 ns: the clock is lower
  than assumed, and loading and padding each lane's block takes 22% of the time.
- With 6 messages of 256 bytes the kernel equals OpenSSL (215 to 233 ns), which sets the threshold.

## Choice

One template serves SHA-256 in 16 lanes and the SHA-512 of Ed25519 in 8. Lanes are refilled individually instead of being
grouped by length, and masked loads assemble prefix, body and padding without a copy.

## Without AVX-512

There the hasher took twice as long per order, so two messages are interleaved on the SHA extensions. Three runs on an
AMD EPYC without AVX-512:

| | One at a time | Two at a time |
|---|---|---|
| A 256-byte message, ns | 234, 242, 225 | 131, 130, 130 |
| The hasher, ns per order in blocks of 20,000 | 721, 727, 715 | 508, 511, 497 |

## Details at release 0.5.0

### Hashing speed

libsodium verifies in 50 to 76 µs, and signs in 17 to 23 µs. SHA-256 on the IFMA machine:

| Message bytes | `compute_sha256`, ns | `compute_sha256_many`, ns per message |
|---|---|---|
| 65 | 116 to 141 | 65 to 67 |
| 256 | 322 to 329 | 110 to 116 |
| 4,096 | 3,750 to 4,060 | 1,560 to 1,650 |

`compute_sha256` hashes one message with OpenSSL. `compute_sha256_many` hashes six or more messages in 16 vector lanes, optionally after a common prefix; a lane takes the next message as soon as its own ends.
A call in which one message is much longer than all others together leaves 15 lanes idle and is slower than individual calls. Without AVX-512, it interleaves two messages on the SHA extensions if the processor has them.
The figures are from `crypto_benchmark` on one vCPU of a busy Zen 5 virtual machine, over three runs.
