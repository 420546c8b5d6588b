# Fewer bytes kept and written

Status: partly superseded by [write-accounting](write-accounting.md), [snapshot-deltas](snapshot-deltas.md) and [catalog-views](catalog-views.md).

## Problem

The history took about 170 bytes per order, against a target of 110. Four validators at 20,000 orders/s wrote 426 bytes per order, or 736 GB a
day, at only 32 blocks a second and before any compaction had begun. The target is 300 GB. Each order went into the log, into the zeros
under it, into the results, into the archive, and its share of a 117 MB snapshot every 45 s.

## The archive

A throwaway script split requests and receipts from a real log into fields, and compressed each with Zstandard. Bytes per order:

| Orders per run | Signature | New keys | Key indexes, nonces, expiries | Actions | Events | Events split into integer columns |
|---|---|---|---|---|---|---|
| 3,200 | 64 | 12.3 | 1.2 | 6.8 | 18.1 | 13.6 |
| 6,400 | 64 | 9.3 | 1.3 | 6.7 | 17.4 | 13.4 |
| 100,000 | 64 | 4.5 | 1.4 | 6.5 | 17.1 | 13.1 |

| Option | Verdict |
|---|---|
| Results in the same run as their blocks, without the 25 bytes of each request id | Chosen. Reading a block's results now decodes its run, which queries pay for old blocks. |
| One key dictionary per segment, or account indexes from the state | Not built. It saves at most 9 bytes, and a run could no longer be read or repaired by itself. |
| Integer columns for events | Not built. It saves 4 bytes. |
| Runs of 64 blocks instead of 32 | Chosen, for blocks of 5 ms. A proof from an archive has up to 63 more headers. |

`storage_benchmark --benchmark_filter=measure_history` now gives these bytes per order. It used to send an oracle update in every block and
now sends one a second, as `furrow bench` does, which alone lowers the uncompacted figure at 100 blocks a second by 22 bytes.

| Blocks per second | Batches per block | Log | Results | Archive, with results |
|---|---|---|---|---|
| 4 | 100 | 124 | 38 | 91 |
| 100 | 1 | 169 | 38 | 90 |
| 200 | 1 | 218 | 39 | 93 |
| 200 | 100 | 359 | 38 | 97 |

The first run gave 122 to 160. The benchmark's storage had another chain id than its requests, so no request id matched, and the
results took the fallback of plain records.

## Writes

| Option | Gain at the daily load | Verdict |
|---|---|---|
| Overwrite compacted log segments instead of zeros | The size of the log, calculated | Chosen. [An earlier entry](log-writes.md) feared the scan of old records, but two bytes of a frame exclude nearly every offset. |
| Compress snapshots | 117 to 73 MB, for 0.45 s of CPU. Level -1 gave 76 MB in the same time, and level 3 gave 72 MB in twice. | Chosen. Compression is now most of the background writer's time. |
| Refer to the safety record's certificate in the commit record | 22 bytes per order at 100 blocks a second, calculated | Not built. One damaged record would cost both. |
| Let results stay dirty until compaction deletes them | 38 bytes, calculated | Not built. Each snapshot would flush tens of megabytes in front of a vote's fsync. |
| Rarer snapshots | 47 bytes for twice the period, calculated | Not chosen. Restarts already miss their target. |

Together the changes gave 245 bytes per order, or 424 GB a day, at 59 blocks a second, and 493 at 160 in a run that also compacted a backlog.
The target is missed: the log and the archive alone take 260 bytes at 100 blocks a second, against 173.

## Restarts

A start read up to 256 MiB each of log and results, which took 2.2 s on a busy machine. With spares of 32 MiB it takes 0.2 to 0.35 s. Small
log segments would have multiplied the archives, so one archive now takes many, and its index is rewritten after each.

On 100 validators, commits resumed 4.6 s after all were killed. The fastest, with almost no log to replay, needed 2 s, so no snapshot
period reaches the target of 2 s. A period of 25 s would gain an estimated 0.7 s for 130 GB a day, and was not adopted.

A later run took 6.7 s. The first suspect was the orders that validators accept while they restore. The logs showed instead that most
spent over 4 s on about 110 blocks: those of a test at 200,000 orders/s, which had ended within the same snapshot period. A snapshot now
follows within 9 to 18 s of the end of such a load. More frequent snapshots during it were not adopted, because they would take capacity.

## The catalog

Pruning, compaction and a metric each visited every segment once a second, under the mutex that commits took. With 770,000 segments, p99
rose from 44 ms to 170 to 280. They now use ordered indexes, and commits use a lock-free queue: p99 is 30 ms with and without those
segments, which still cost 11 s at a start and 320 MiB.

Publishing immutable catalogs in messages was considered instead. Compaction removes a segment while a reader holds the old catalog, so files
would need reference counts, and every reader would need a way to report damage. The readers therefore still share one catalog.
