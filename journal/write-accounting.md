# Where the written bytes go

Status: current.

## Problem

100 validators at 20,000 orders/s each wrote 10.6 MB/s, or 920 GB a day. That is 530 bytes per order, against a target of 173.

## The account

Bytes per order at 100 blocks a second. The log, results and archive are from `storage_benchmark --benchmark_filter=measure_history`, with 1 to 100
batches per block; the earlier figure for 100 batches is derived from [log-compaction.md](log-compaction.md). The rewritten pages are calculated. The
rest is from each thread's `/proc/PID/task/TID/io` and from `strace`, on four validators.

| Writes | Before | After | Change |
|---|---|---|---|
| Requests in the log | 120 | 120 | |
| Certificates, blocks, batch headers and padding in the log | 49 to 120 | 44 to 85 | A commit refers to the block record and to the safety record's certificate. |
| The last page of each fsync, written again by the next | 20 to 40 | 0 to 20 | A large group is padded to the page's end, which costs half as much. A commit that needs its own fsync still writes a page. |
| Results | 38 | 38 | |
| Archive | 90 to 93 | 90 to 93 | |
| Snapshots | 100 | 50 to 65 | [Deltas](snapshot-deltas.md) |
| Zeros for spares | 24 on a busy machine | Not measured | A second recycled file is kept, so a late compaction costs zeros only once. |
| History index | 20 | 20 | |
| Segment indexes | 0.2 | 0.2 | |
| Total | 460 to 555 | 360 to 440 | |

[disk-writes.md](disk-writes.md) rejected the reference to the certificate because one damaged record would cost both. But the commit depends on the same
number of bytes as before, and a lost safety record is already treated as a stale disk. The first version had a bug that the simulator found: a start
copied a block record into the new segment, then dropped the block for a damaged batch, and the later commit referred to that copy.

## Why the target is out of reach

A short fsync overwrites blocks that were written before, so whatever is kept is written twice: the requests and their archive alone take 210 bytes.

| Option | Gain | Verdict |
|---|---|---|
| Append to the log, and never compact | 90 | Rejected. The vote's fsync takes [three times as long](log-writes.md), and the history more than doubles. |
| Keep signatures in place, and punch holes over the rest of the log | 64, calculated | Not built. The file could not be recycled, so zeros would replace the saving. |
| Results without their request ids | 25 | Not built. Every read of recent results would read and hash the block's requests. |
| One record for a block and its small batches, without their digests | Up to 28, calculated | Not built. A proof would need all batches. |
| Direct I/O in 512-byte sectors | 9, calculated | Not built. The device's physical block is 4 KiB. |

## At capacity

Above 16 MiB/s the log appends and compaction waits, so nothing is written twice. Runs of 200,000 to 550,000 orders/s on real machines wrote 180 to 200
bytes per order. At 1,000,000 that extrapolates to about 80% of a 230 MB/s disk, and a snapshot adds up to 32 MiB/s while it lasts. No such run was made.

## A validator that prunes

Without compaction the log had no files to recycle, so zeros cost more than the archive had. Pruning now recycles its log segments too. Four validators with different settings ran side by side
at 20,000 orders/s, 187 blocks a second and 2 million resting orders, for one run of 120 s. Bytes per order are from each thread's `write_bytes`.

| Settings | Log and results | Snapshots, archive and zeros | Index | GB a day | Mean fsync, ms |
|---|---|---|---|---|---|
| Default | 293 | 216 | 32 | 934 | 0.42 |
| Retention of 15 s and no compaction, before | 293 | 276 | 32 | 1,038 | 0.42 |
| The same with recycling | 292 | 78 | 32 | 696 | 0.43 |
| The same, appending instead | 284 | 81 | 32 | 686 | 0.76 |

So no order is written twice in that profile, and the fsync stays short. It is not the default, because history is kept by default.

350 GB a day is 202 bytes per order, and the first column alone exceeds that. By calculation, packing a block's requests saves at most 30 bytes, results without request ids 25, and one fsync per round
in place of the measured 1.7 another 26. All three together would leave 320 bytes, or 550 GB, in the pruning profile. Each adds work to a vote's path or to reads, and none was built.
