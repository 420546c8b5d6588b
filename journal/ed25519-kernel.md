# Ed25519 verification kernel and key cache

Status: partly superseded by [batch-verification](batch-verification.md).

Requests now follow the cofactored rule and are verified in batches. The kernel and the cache below still do all individual checks.

## Problem

libsodium takes 50 to 76 µs per signature, so 400,000 signatures per second need 20 to 30 cores per validator. The budget
is 1.3 cores, or 3.25 µs. The verdict had to equal libsodium's on every input, which excluded randomized batch verification.
With 1 million keys and Zipf exponent 1.1, about 18% of the checks use a key outside the most frequent 11,000, so the
uncached path matters as much as the cached one.

All figures are from a shared AMD EPYC (Zen 5, about 3 GHz) virtual machine.

## Roofline

The core issues a 512-bit IFMA or 64-bit multiplication every 0.163 ns. Times are for eight lanes.

| Operation | Multiplier instructions | Roofline | Measured minimum |
|---|---|---|---|
| Point doubling | 313 | 51 ns | 63 to 68 ns |
| Addition of a table entry | 392 | 64 ns | 78 to 87 ns |
| Exponentiation, one chain | about 9,600 | 1.6 µs | 4.1 to 4.3 µs (latency-bound) |
| Exponentiation, four chains interleaved, each | about 9,600 | 1.6 µs | 2.0 to 2.2 µs |

The Zipf mix needs about 74 additions and 72 doublings per signature, which gives about 1.2 µs with hashing and square
roots. The benchmark measures 2.3 to 3.0 µs on the loaded machine. The point operations reach 78% of the roofline and take
about 60% of the time; the remainder is cache misses, digit selection, table normalization, SHA-512 and key lookups.

## One path for cached and uncached keys

By operation count, building a comb of 4 teeth (192 doublings) and using it once (63 doublings, 65 additions) is close to a
windowed multiplication (252 doublings, 64 additions). So there is no separate uncached algorithm: a miss builds the small
table, and admission to the cache costs nothing more. Minimum times per signature with everything in the processor's cache:

| Teeth × combs × spacing | Table | Build | Verify |
|---|---|---|---|
| 4 × 1 × 64 | 864 B | 2.4 to 2.7 µs | 1.6 to 1.9 µs |
| 5 × 1 × 51 | 1,632 B | 2.8 to 3.3 µs | 1.4 to 1.7 µs |
| 7 × 2 × 19 | 12 KiB | not measured | 1.0 to 1.2 µs |

Two alternatives were estimated from the operation times above and not built. A plain window saves the normalization of
the table, about 0.5 µs per miss. Half-size scalars (exact only with the lattice taken modulo 8L and an odd multiplier) need
a second square root and a vector half-GCD, and save about 0.8 µs per miss. That is 3% and 5% of the Zipf mix, for a second
algorithm that must agree with libsodium and a third class of partly filled lane groups.

The signed comb needs an odd scalar. Adding L to an even one is correct for the base point but not for a key with a
torsion component, so the table also holds the key itself and one addition corrects `h + 1` to `h`.

## Variants on Zipf traffic

Wrong first method: separate processes varied by 40% and ranked the variants differently in each run. Loading all variants
into one process and alternating every 8,000 checks gave ratios that mostly repeat within 2%. Calls of 400 checks, 16 MiB,
three runs, time relative to the first version of the kernel (2.6 to 3.3 µs):

| Change, by itself | Time | Kept |
|---|---|---|
| No prefetch of table entries | 1.35 to 1.40 | no |
| Prefetch 6 additions ahead instead of 2 | 1.00 to 1.02 | no |
| Also prefetch the next lane group's entries into L2 | 0.96 to 1.00 as a prototype, 0.94 to 0.97 as committed | yes |
| No large tables | 1.07 to 1.09 | no |
| Large tables of 6 KiB; of 24 KiB | 1.00 to 1.01; 1.00 | no |
| 1/8 of the capacity for large tables instead of 1/4 | 1.00 to 1.01 | no |
| Small tables with 5 teeth | 1.07 to 1.08 | no |
| Base table of 768 KiB (20 additions); of 96 KiB (26) | 1.01 to 1.02; 1.01 | no |
| Prefetch of cache slots and reference counts | 1.00 | no |
| 64 keys per table inversion instead of 256 | 1.00 to 1.01 | no |

Wrong guess: a larger base table would gain 3%. Its cache misses cost more than the four additions it saves.

| Change to the point operations | Doubling, addition (ns) | Kept |
|---|---|---|
| Reference | 63 to 68, 78 to 87 | |
| Multiplication by 19 left to the compiler | 74 to 89, 92 to 96 | no |
| Two independent points interleaved | 60 to 64, 76 to 86 | no |
| `2xy` by a multiplication instead of a squaring | 65 to 66, 81 to 82 | no |
| `-fschedule-insns -fsched-pressure` | 64, 93 to 94 | no |
| `-fschedule-insns` | 88 to 92, 127 to 149 | no |

## Cache capacity

One alternating run of 5.6 million checks per capacity, measuring the second half. The miss ratio counts table builds per
check; without a cache it is below 1 because equal keys in a call share a table. The largest caches were still filling.

| MiB | 0 | 2 | 4 | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|---|---|---|
| Miss ratio | 0.61 | 0.30 | 0.26 | 0.22 | 0.18 | 0.15 | 0.12 | 0.10 |
| Time relative to 16 MiB | 1.56 | 1.12 | 1.07 | 1.03 | 1.00 | 0.97 | 0.95 | 0.96 |

Each doubling beyond 8 MiB gains about 3% or less. The default is 16 MiB of a validator's 600.

## Evidence of equivalence

Six bugs were planted, and the tests detected each: no small-order check of R, none of A, no check of `S < L`, none of a
key's canonical encoding, no sign bit in the encoding, and `h + L` in place of the correction. The differential fuzzer ran
for 300 s (over 50,000 inputs of up to 20 signatures) under ASan and UBSan without a difference. The tests also pass
under Valgrind, whose processor has no AVX-512, which exercises the fallback; the disassembly shows AVX instructions only
in the kernels' own functions.

## AVX2

The first AVX2 kernel replaced only the field arithmetic, with four lanes of ten limbs; the tables, the cache and the acceptance rule
are the same sources compiled a second time. On Zipf keys it takes 9.4 to 10.2 µs, against 2.2 with IFMA and 57 with libsodium. A
field multiplication needs 100 limb products for four lanes, where IFMA needs 50 instructions for eight, which explains the factor of four.

It now uses the five limbs of the IFMA kernel, and splits each limb product with two fused multiply-adds. A point addition fell from about 2,640
instructions to 2,030, and one field implementation is gone. ns per signature in batches of 2,000, with the variants sharing one loaded Zen 5 vCPU:

| Variant | Ten limbs, in the same runs | The variant | Kept |
|---|---|---|---|
| Ten limbs, with each carry inside the multiplication and none after a sum | 8443, 6119, 6559 | 9272, 6657, 7179 | no |
| Fused multiply-adds | 7938, 7747, 5958 | 6504, 6009, 4996 | |
| The same, with a fixed order of additions | | 6171, 5582, 4774 | yes |
| The same, not inlined | | 6232, 5659, 4815 | no |

No processor that lacks AVX-512 was at hand for this comparison. Intel's have fewer floating-point ports, and may gain less.

Batch verification was left until [later](batch-verification.md). It needs the cofactored equation, which accepts signatures that the
released rule rejected, and the profile on 100 machines showed the executor as the first limit.

## Details at release 0.5.0

### The kernels and the key cache

Each signature occupies one lane of a vector: eight with AVX-512, and four with AVX2. A field element has five limbs of 51 bits. Only the
multiplier differs: IFMA splits a product of two limbs exactly, and AVX2 does so with two floating-point fused multiply-adds, in the default
rounding mode. The sources are compiled once for each. An element's type carries the limb bound, so a formula that could overflow does not
compile; `field_limbs.h` has the proofs. Both scalar multiplications use signed comb tables (`comb_table.h`) and share their doublings. The checks of a call
share their field inversions, in slices of up to 512.

| Table | Size | Additions | Doublings | Used for |
|---|---|---|---|---|
| Base point | 288 KiB | 24 | shared | every check |
| Small | 864 B | 65 | 63 | any key; building it takes a square root and 192 doublings |
| Large | 12 KiB | 39 | 18 | pinned keys and the most frequent keys |

#### The key cache

| `Ed25519VerifierOptions` | Default | Meaning |
|---|---|---|
| `use_vector_kernel` | `true` | `false` forces libsodium |
| `use_avx512` | `true` | `false` forces the AVX2 kernel |
| `key_cache_capacity_bytes` | 16 MiB | 1/16 frequency sketch, 1/4 large tables (328 keys), the remainder small tables (11,600 keys) |
| `pinned_keys` | none | keys with a permanent large table outside the capacity; a node pins the validators' keys |

About an eighth of the capacity is allocated at startup. A key is admitted with a small table from its third recent use,
and with a large table from its 64th. In a full set it must also be more than twice as frequent as the key it evicts.
Frequencies are halved after every 2 million checks at the default capacity. The cache's hash is keyed per process, so a
client cannot target another key's set. A flood of new keys costs the uncached time per check. The cache never affects a
verdict. `get_key_cache_statistics` reports checks, misses and cached bytes.
