# 100 validators on one machine, one order per signature

Status: superseded by [batch-scheduling](batch-scheduling.md).

These runs had a fixed cadence of 250 ms. The seal margin and the rate threshold for early checks are no longer settings.

## Problem

The target was a p99 of at most 850 ms with all 100 validators on 32 cores.

```sh
furrow bench --validators 100 --rate 20000 --resting-orders 2000000 --duration-s 20
```

Every validator checks and executes every order, so the machine does 2 million of each per second and has 16 µs of
processor time for each pair, network and disk included. The same load on 34 machines has a p99 of 804 ms, so contention
may add only 46 ms. With 10 orders per signature, see [baseline.md](baseline.md).

## Without AVX-512 IFMA

An otherwise idle 32-core AMD EPYC virtual machine, commit 178091f. At 50 µs or more per libsodium check, the load needs
100 cores, or 42 with shared checks. All seven completed runs of 21 to 31 s were overloaded, with over half of the orders
not committed. An eighth, with the defaults, exceeded its 110 s timeout while the host was short of processor time.

The batch checkers took 18 to 25 cores, their queue wait was 0.8 to 1.5 s, and the executors got 0.5 cores. Shared checks, seal
margins of 10 and 40 ms, one checker thread, a 64 MiB key cache and data directories on tmpfs did not change the outcome. I had
assumed that this host had the instructions, because its model name is the same as that of the next one.

## With AVX-512 IFMA

A 32-core AMD EPYC virtual machine that builds and tests shared, commit 7137af1. Each run was divided into 10 s phases, and the
thread settings were changed from outside between them. Quantiles cover the middle 8 s of a phase. The other columns are
means over a third of the validators. The other jobs' load varied and was not controlled, so **rows from different runs do not
rank the settings**.

| Run | Setting | p50 (ms) | p99 (ms) | Consensus round (ms) | fsync (ms) | Block execution (ms) | Cores |
|---|---|---|---|---|---|---|---|
| 1 | Defaults | 1816 | 5160 | 169 | 40.0 | 197 | 19.2 |
| 1 | Then `SCHED_IDLE` | 3580 | infinite | 162 | 41.4 | 455 | 20.5 |
| 1 | Then defaults, under `perf` | 2190 | 5200 | 115 | 14.4 | 291 | 21.2 |
| 2 | Shared checks | 1116 | 1693 | 69 | 5.4 | 244 | 25.0 |
| 2 | Then also `SCHED_IDLE` | 3310 | infinite | 134 | 29.7 | 561 | 27.5 |
| 3 | Shared checks, 40 ms margin | 1744 | 3200 | 144 | 4.2 | 378 | 23.9 |
| 3 | Then also `SCHED_IDLE` | 2960 | infinite | 93 | 3.3 | 534 | 24.8 |
| 4 | 40 ms margin | 744 | 907 | 29 | 2.5 | 85 | 21.5 |
| 4 | Then also `SCHED_IDLE` | 705 | 843 | 16 | 3.5 | 94 | 22.2 |
| 5 | One checker thread | 895 | 1364 | 53 | 4.6 | 129 | 25.1 |
| 5 | Then also 24 cores | 989 | 1773 | 178 | 5.4 | 298 | 24.3 |

"Shared checks" is `mempool.shared_check_threshold_per_s=5000`, and the margin is `mempool.seal_margin_ms`. `SCHED_IDLE` and the
24-core affinity mask apply to the throughput and background threads. Run 4 as a whole had a p50 of 724 ms and a p99 of 886 ms.

## Profile

In the first phase of run 4, the batch checkers used 7.7 cores, the executors 4.7, the bulk network threads 3.0, the control
network threads 1.5, the mempools 1.4, the log writers 1.2 and the hashers 0.8. 19% of the checks missed the key cache. The
top symbols of the whole machine in run 1 were the Ed25519 kernel's `add_entries` (6.6%) and `double_point` (4.6%), then Linux's
`_raw_spin_unlock_irqrestore` (3.5%) and `finish_task_switch` (2.9%).

The checks and execution of a block are about 3 core-seconds, in bursts on either side of the proposal. They occupy all
32 cores for about 100 ms of each 250 ms interval, which is when batches, hints and votes also need them.

## First conclusions

No default changed at first.

- **Shared checks** saved no processor time at this rate. The checkers used 5.7 and 6.5 cores instead of 6.7 to 8.4, but the
  control network and mempool threads used 6.5 and 7.2 instead of 2.8 to 3.6.
- **`SCHED_IDLE`** gave the only phase below 850 ms and nearly halved its consensus round. In the other three runs it left
  over 1% of the orders uncommitted: execution then yields to every other program. That is unsafe as a default.
- **A 40 ms margin** had the best run, but its own gain was not isolated, and it adds 20 ms on a real cluster.
- **One checker thread** and **the affinity mask** showed no gain.

## Ordering the work in an interval

On a quieter host with AVX-512 IFMA, 5fafa10 had a p99 of 1,077 to 1,352 ms with a quarter of the cores idle. So the total was not the limit. The early
batches leave 60 ms before the proposal, spreading them takes the whole machine about 30 ms, and their checks, another 50 ms, started in the middle of
that. The batches then missed their proposal.

Phases of 7 s in one run per row; other jobs used about four cores. The second row has 200,000 resting orders. p99 in ms:

| | Nice +5 | Checkers at nice +19 | Checkers at `SCHED_IDLE` | Checkers, executor and hasher at `SCHED_IDLE` |
|---|---|---|---|---|
| Checks on arrival (5fafa10) | 1,133, 1,077 | 883, with the executor and hasher | | 853 |
| Checks with the block, writes in groups of 128 KiB | 856, 1,260 | 820 | 803 | 825 |

Grouping the writes cut the log writers from 1.4 to 1.0 cores. Executors must stay above the checkers, because a commit passes through them.

**With libsodium the same changes were wrong.** At 10 orders per signature its checks take 11 cores and the machine has no idle phase to move them to. p99 in ms
of 60 s runs on a host without AVX-512 IFMA; the first two rows alternated, and so did the last two:

| Checks | Runs |
|---|---|
| On arrival (5fafa10) | 936, 895, 919 |
| With the block (db546bb) | 1,116, 1,618, 1,151 |
| With the block, at `SCHED_IDLE` (419e93f), in a series of its own | 1,324, 882, 912; up to 0.19% not committed |
| On arrival (db546bb) | 892; two runs failed |
| The same, without the more frequent snapshots | 892, 1,097; one run failed |

In the failed runs, 13% to 25% of the orders were not committed, and the host withheld one to two cores on average.

## The choice in release 0.1.0

The vector kernel checks a batch with its block below 30,000 requests/s, and libsodium always on arrival. On 34 machines that adds about 10 ms to
`pending`. `furrow localnet` puts the vector kernel's checkers at `SCHED_IDLE` when it has more validators than cores; a lone validator does not, because any
busy program would starve them.
