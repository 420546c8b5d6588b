# Execution on several threads

Status: partly superseded by [execution-capacity](execution-capacity.md) and [deferred-lookups](deferred-lookups.md).

The design remains. The threshold is now 150,000 actions/s, and the figures below are from a workload with constant prices.

## Problem

One thread decoded, looked up, executed, indexed and encoded every request, in 1.4 µs per action at one action per request and
0.95 µs at ten. The targets are 1,000,000 actions/s at one, 2,000,000/s at ten, and 1,300,000/s at ten with 80% of the flow in one
market. Results may not depend on the number of threads.

## Options

| Option | For | Against | Outcome |
|---|---|---|---|
| Stages by account, by market and by account | A prototype with only orders and cancels reached 1.7 to 2.9 million/s on 4 threads | It had weaker margin rules. Under ours, each fill checks both parties' equity across markets, a rejected order changes the margin of its account's later ones, and order ids are global. Each case needs a serial fallback that gives the same results | Not built with the real rules, so there is no measurement against the choice below |
| Serial rules, with lookups ahead of them and index updates behind them | No rule changes or is written twice, and hashes stay the same | The books, positions and page copies stay on one thread | Built |

The indexes by order id, client order id and good-till time can lag because matching never reads them. The price levels cannot:
about every fourteenth action takes liquidity.

Each step is a fork and a join, so no task runs while the executor commits or discards a block. The executor runs any task that no
worker has started. The simulator's runner has no threads.

## Results

`execution_benchmark`, 1 million accounts, 2 million resting orders, blocks of 20,000 actions. An otherwise idle 32-core AMD EPYC
virtual machine without AVX-512 ran three cases at a time. Elapsed ns per action in three runs, then the median CPU time of all threads:

| Case | 1 thread | 2 threads | 4 threads |
|---|---|---|---|
| 1 per request | 1368, 1451, 1400; 1412 | 985, 1053, 1082; 1793 | 913, 1091, 1004; 1729 |
| 10 per request | 961, 922, 951; 956 | 777, 695, 735; 1181 | 773, 772, 774; 1273 |
| 10, one market at 80% | 876, 870, 905; 881 | 652, 709, 671; 1111 | 744, 731, 729; 1215 |

That is 1.0, 1.3 and 1.4 million actions/s on 4 threads, with nothing else running. The second target is missed, and the others have
no margin for the rest of a node. An earlier set on a slower instance, before the workers woke in order, had medians of 1953, 1263 and
1325 in the first row, 1105, 948 and 1011 in the second, and 1029, 818 and 913 in the third.

More than two threads gain nothing, because the rules' task is the longest. On the development machine, at ten per request, it took 725 ns,
against 277 for the client order ids, 149 for receipts and the request log, 106 for the order ids and 98 for decoding. The default stays at
four for the hasher, whose second thread cut its elapsed time from 636 to 378 ns at one per request and from 433 to 318 ns at ten, and for restores.

## Each change

These were measured on the development machine under a load of 20 to 80, one run each unless stated, so they are indications.

| Change | Effect |
|---|---|
| The first pipeline, with five tasks (c2460e7) | Elapsed 1561 to 1159 ns at one per request, and 1318 to 942 at ten |
| Of that, moving lookups, decoding, the request log and receipts | 370 ns less on the executor's thread at one and 159 at ten, by timers around the stages |
| Of that, moving the indexes | 172 and 330 ns less. Waking and joining gave back about 110 of the two gains |
| Write prefetches for buffers that another core has read; no correction of lookups for removals | 3% of the executor's thread |
| Three tasks, windows of 2,048 actions, one wakeup per step, and a bound on recorded cancel ids (67545f6) | Not separable from the noise. Wakeups had been 7% of the thread's profile, and those searches about 5% |
| Workers wake in index order | On the idle machine, 4 threads went from 5 to 12% slower than 2 to between 5% faster and 9% slower |
| Prefetches for the funding samples | They were a tenth of the profile at 500 actions per block; see below |

## Wrong guesses

The profile suggested that the rules' thread would keep 58% of its time. It kept 62% at one per request and 76% at ten: it now
pays for a hash table of prepared lookups, and for cache lines that come from other cores.

Under a load of 55 on 32 cores, the pipeline was slower than one thread: 1872 against 1466 ns. A preempted worker delays the join, and
the threads need 20 to 40% more CPU time in total. A block therefore uses them only from 400,000 actions/s, or in a backlog. That
threshold and the minimum of 4,096 actions are estimates, which no cluster run has tuned.

## One thread against release 0.1.0

The new rules and block order may cost 15% more per action. On the idle machine, alternating, in ns:

| Actions per block, per request | Release 0.1.0 | Now | Medians |
|---|---|---|---|
| 500, 1 | 1882, 1659, 1784 | 1904, 1940, 2066 | +9% |
| 5,000, 1 | 1423, 1308, 1371 | 1401, 1436, 1502 | +5% |
| 5,000, 10 | 908, 821, 984 | 1042, 900, 1019 | +12% |

Before the funding samples were prefetched, the first row was 2152, 2019, 2432 against 3361, 2533, 2993 on the slower instance, or +39%.

## The snapshot restore

Chunks that arrive together, the indexes and the hash are tasks of the same runner. The books were the longest index, so three tasks share
them. Elapsed ms on the idle machine:

| Resting orders | Release 0.1.0 | 1 thread | 4 threads |
|---|---|---|---|
| 2 million | 1510, 1154, 1150 | 1517, 1245, 1160 | 1221, 845, 812 |
| 20 million | | | 6740, 5266, 5341 |

The benchmark delivers one chunk at a time, so the gain of restoring chunks in parallel is not measured. Without it, the restore alone
misses the target of 5 s from a restart to a commit at 20 million.

## Not done

Reaching 2,000,000/s needs parallel rules. The cancel and passive phases make no fills, so equity is constant in them and they are
the place to start, but the benchmark's makers send good-till-cancel orders, which are in the last phase.
`cancel_order_by_id` is not looked up ahead, so it makes the rules' thread update the order id indexes itself.

## Details at release 0.5.0

### What the other threads do

The executor's thread limits the [capacity](../docs/execution.md#performance). At high rates the executor therefore runs only the rules on its
own thread, and gives the rest to `execution.executor_thread_count` threads in all:

| When | Work on the other threads |
|---|---|
| Before the block is ordered | Look up each request's account, and find the requests that are repeated |
| Ahead of the rules | The admitter's thread decodes the requests |
| Behind the rules | The publisher's thread encodes the receipts and appends to the request log |
| After the block | Copy and hash the changed pages, divided by snapshot chunk, on half as many threads |
| In a snapshot restore | Verify and write the chunks, rebuild the indexes, and hash the state, on twice as many threads |

The rules see the requests in the block's order, so events and state hashes do not depend on the number of threads.

Several threads take more processor time in total. A block uses them only if it has at least 4,096 actions, and either arrives at
150,000 actions per second or more while a core of the machine is idle, or has a checked block waiting behind it.
`furrow_execution_parallel_blocks_total` counts these blocks. The threads sleep at all other times, and the simulator starts none.
