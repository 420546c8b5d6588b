# The history's size at 100 blocks a second

Status: partly superseded by [disk-writes](disk-writes.md).

Compaction remains. An archive now also holds the results, in columns and in runs of 64 blocks, so the sizes below are outdated.

## Problem

A round logs two certificates of 4.5 kB, one in the safety record and one in the commit record. Each batch adds about 145 bytes of
framing, digests and locations. At 4 blocks a second that was 2% of the history. At 100 it would be up to 40%.

## Options

| Option | Verdict |
|---|---|
| Slimmer log records: a certificate in every 32nd commit, and blocks by reference | Not built. The safety record must still hold the highest certificate in every round, so by calculation the history would remain at least 13% larger, and 39% with 100 batches per block. |
| Safety records in their own short-lived file | Not built. Each vote would wait for two fsyncs. |
| Two slots for the safety record, overwritten in place | Not built. It saves only the certificate, and loses the votes that audits need. |
| Keep the log as it is, and rewrite sealed segments in the background | Chosen. The vote's path and the recovery rules do not change, and no released record needs a migration. |

An archive stores runs of up to 32 blocks under one certificate. It omits the batch digests, which the batches determine, and turns
`previous_digest` into zeros where it names the author's last batch in the run. What remains of each round, mostly its header and its
vote, would still exceed the old size, so the run is also compressed with Zstandard. Only level 1 was tried: signatures are half of a
request and do not compress.

## Measurements

`build/release/bench/storage_benchmark --benchmark_filter=measure_history` passes 20 s of the synthetic workload (20,000 orders/s, one
per request, 1 million accounts, 400 markets) through execution and storage. Certificates have 67 signatures, and all signatures are
random bytes. The figures are bytes per order, and do not vary between runs.

| Blocks per second | Batches per block | Compaction | Blocks | Results | Total | GB per day |
|---|---|---|---|---|---|---|
| 4 | 100 | Off | 124.4 | 49.5 | 173.9 | 300 |
| 100 | 1 | Off | 178.5 | 62.7 | 241.3 | 417 |
| 100 | 100 | Off | 249.2 | 62.7 | 311.9 | 539 |
| 100 | 1 | On | 103.8 | 62.7 | 166.5 | 288 |
| 100 | 100 | On | 109.1 | 62.7 | 171.8 | 297 |

The workload sends one oracle update for all markets in every block, so the fast rows carry 25 times as many of them. Their share of the
larger results was not measured alone.

## Costs

- The disk is written more, not less. The log still takes 178 to 249 bytes per order, the zeros under it as much again, and the archive
  another 104 to 109. A segment is therefore compacted only if that gains 10%, which excludes large blocks at high rates.
- A proof from an archive has up to 31 more headers, or 5.6 kB. Recent blocks are still in the log and have the short proof.
- Reading one archived block decodes and hashes its whole run. Results and proofs do not need that.

## What went wrong

The first estimate of the gain compared a segment's size with the batches of its own commits. But its last batches are committed in the
next segment, so they looked like waste, and removing that segment made the next one look wasteful too. A test of large blocks found every
segment rewritten. The estimate now counts the committed batches that are located in the segment.

## Details at release 0.5.0

### Compaction

A background thread moves each sealed log segment and its results into the open archive segment, at `compaction_bytes_per_s`
(32 MiB/s). It skips a segment that would shrink by less than `min_compaction_gain_percent` (10), which happens with blocks of over
768 KiB. It waits while a snapshot needs the thread or the log grows at more than half of its own rate, and catches up afterwards.

An archive keeps every committed block, its results, and every vote and proposal that the validator recorded. It stores *runs* of
up to 64 blocks or 1.25 MiB, each compressed and with one certificate. A block's proof then consists of that certificate and the
headers that lead to it, and reading one block decodes its whole run. Batches that no committed block lists are dropped, so a
faulty validator cannot fill the history with them. A segment in which a read has failed is not compacted, nor is one whose batches it may need, or one with a damaged vote or proposal. An earlier archived copy is read before it replaces a source.
