# Memory growth in a soak

Status: current.

## Problem

In a one-hour soak at 1,000 orders/s and 4 blocks/s, a validator that was never restarted grew from 53 to 62 MiB over the last
45 minutes. The first guess was the storage index, the only structure that visibly grows with the height.

## Method

Debian's jemalloc has heap profiling built in. `tests/process/soak.py --max-gap-s 3` ran 7 validators, one of them lying, on one
shared machine with `MALLOC_CONF=prof:true,lg_prof_sample:15,lg_prof_interval:28`. Short blocks compress the growth per height.
Each sample of validator 0 was attributed to its innermost frame in this project, with `jeprof --collapsed`.

## Findings

In 10 minutes with 20 ms blocks, which gave 15,600 heights, the sampled live heap grew from 13.5 to 21.1 MiB:

| Structure | Growth (MiB) | Bound |
|---|---|---|
| Signature key cache | 3.6 | 16 MiB. A key gets a large table at its 64th use, so rare accounts fill it slowly. |
| The mempool's committed digests | 1.2 | 16,384 digests |
| The log's recent batch locations | 0.9 | 16,384 locations |
| Segment indexes | 0.8 | The unsealed segments and 8 sealed ones |
| Execution's cached checks | 0.7 | **A leak**, up to 64 MiB |
| Consensus's signature cache | 0.4 | 4,096 signatures |

The guess explained a tenth. Most of the growth was bounded caches that fill slowly under light load.

The leak: a batch's check was evicted only when the batch committed or the cache was full. Batches that expired in a quorum loss, and a
faulty author's junk, never commit. Entries now also leave after one request lifetime of block time.

Preallocating the caches would have made the curve flat from the start, and was rejected: it only moves the same memory earlier.

## Result

A second run lasted 23 minutes, with 10 ms blocks, 3,000 orders/s and 142 faults, and reached height 68,000: almost five hours of 250 ms
blocks. The median resident size, profiler included, was 53, 59, 69, 62, 67, 69, 68, 72, 66, 70, 69 and 72 MiB in its twelve periods. The
key cache stopped at 7.5 MiB, and the live heap without the mempool's batches stayed between 20 and 22.5 MiB over the second half. This run
does not isolate the fix, because checks no longer start before their block at this load; `RequestTest` does.

The checker found one violation in that run: no commit for 8.2 s with a quorum up. An unrelated soak on the same machine stalled in the
same seconds, at a load average of 80 to 176, so the likely cause is CPU starvation. Every other promise held.

One structure still grows without retention: the catalog keeps a summary of each sealed segment, a few hundred bytes per 256 MiB or
8,192 blocks.

## With 5 ms blocks

In an 18-minute soak with 96,000 heights, the validator that was never restarted grew from 45 to 106 MiB and did not level off. In a profiled 6-minute run, its
live heap grew from 18 to 42 MiB in 195 s:

| Structure | Growth (MiB) | Bound |
|---|---|---|
| Segment indexes, now in persistent trees | 9.3 | The unsealed segments and 16 cached ones, of 8,192 entries each |
| Encoding buffers | 2.9 | Not traced to their owner |
| The mempool's committed digests | 2.7 | 32,768 digests |
| The gateway's cached results and their certificates | 3.0 | 32 MiB |
| Signature key cache | 1.8 | 16 MiB |

Neither run was long enough to show the plateau.
