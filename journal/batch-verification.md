# Batch verification of request signatures

Status: current.

## Problem

At one order per signature, checks are the second largest cost of an order with IFMA and the largest without it. A key outside the cache
costs two to three times as much as the average, so the cost also depends on how many traders are active.

## The rule

A randomized batch equation accepts a signature with a torsion component at random, which would split the validators.

| Option | Outcome |
|---|---|
| Keep the cofactorless rule, and test each R for torsion | The test is a full scalar multiplication, which costs more than the batch saves. Not built |
| The cofactored rule for all signatures | A faulty validator could put a vote into a certificate that validators accept and a client's libsodium rejects |
| **The cofactored rule for requests only** | Chosen. It accepts a superset, so every path tries the released comparison first, and valid signatures cost nothing more |

An uncommitted block of an earlier release can already have a certified header, so it is still checked by the released rule, outside the cache.
libsodium has no cofactored verification. Its path combines point additions and multiplications, and runs only for a signature that it has rejected.

## Results

ns per signature in three runs. The IFMA machine had a load of about 30 on 32 vCPUs, and the AVX2 machine ran only benchmarks.

| Keys | Method | IFMA | AVX2 |
|---|---|---|---|
| Zipf | Individually, 400 per call | 3451, 3042, 3577 | 9589, 9385, 9179 |
| | Batch of 256 | | 11191, 13008, 10457, in an earlier set whose first row was 9428 to 10128 |
| | 384 | 2953, 2755, 2517 | 8511, 8360, 8491 |
| | 1,024 | 2177, 2096, 2487 | 6357, 6173, 6602 |
| | 2,048 | 1761, 1755, 2699 | 6517, 6076, 6522 |
| Distinct | Individually | 8069, 7028, 6698 | 23525, 22225, 24050 |
| | Batch of 1,024 | 2722, 2885, 2961 | 8600, 7887, 8770 |

Batches therefore started at 384 signatures, and a job grew from 32 to 256 KiB. Most blocks of the daily load are below that size and gain nothing. Windows
of 6 bits would save an estimated sixth of the additions at 256 signatures, and were not built. The gain on Zipf keys is only a third, because the
key cache had removed most doublings already, and a batch needs a square root for each R.

## Sorted terms

The first kernel kept 128 buckets for each window, and summed them with 256 additions. Adding the terms in descending order of their digits
makes the running sum itself the first half of that, and no bucket is loaded or stored. Zipf keys, with both variants sharing one loaded vCPU:

| Batch | Buckets, IFMA | Sorted | Buckets, AVX2 | Sorted |
|---|---|---|---|---|
| 400 | 3558, 3414, 2733 | 3103, 3083, 2485 | 15103, 10910, 10464 | 12280, 9006, 8382 |
| 2,000 | 1846, 1891, 2097 | 1781, 1858, 2035 | 9749, 7206, 7590 | 8443, 6119, 6559 |

The expected gain with IFMA was 12% or more; the sort takes most of it back. A batch now beats individual checks from about 128 signatures, with a
key cache that 150,000 checks had warmed, so batches start at 160.

## Invalid signatures

Bisecting a failed batch repeats the fixed cost of the buckets, so the job is verified individually once instead. The author of the invalid
signature is then kept out of batches for 10 minutes. The author's index is taken from the batch, so a leader that forges it can have honest
authors verified individually too. That is the speed of the previous release, and no verdict changes.
