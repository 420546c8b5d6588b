# Thread priorities and wake-ups

Status: partly superseded by [execution-capacity](execution-capacity.md), [fewer-wakeups](fewer-wakeups.md) and [background-work](background-work.md).

The executor and the hasher are now latency threads too.

## Problem

With 100 validators on one machine, the work of each block arrives in bursts: 9,900 batches, then 100 executions. A vote
passes through five threads, and each may wait for a core behind an executor. Threads also switched about 100,000 times a
second, and waking threads was about a third of the network threads' profile.

Commit 325c12b has the three switches below. All runs: 100 validators on one 32-core virtual machine, loopback, 250 ms
blocks, 20,000 orders/s for 8 s, 200,000 resting orders. Other jobs shared the machine (load average 65 to 320).

## A mistake in the method

The first comparisons gave a p99 from 813 ms to "nothing committed" for one setting. The other jobs ran at nice 15 or 19,
and I assumed that they would yield. With `sched_autogroup_enabled`, nice applies only within an autogroup, and all 100
validators together had one group's share. The runs in the table had an autogroup of their own, at nice -15.
Their latency was still too noisy to rank the options, so the choice rests on processor time and scheduling delay.

## Options

One order per signature; three alternating runs each.

| | Nice values only | Coalesced hints | Coalesced hints and a short slice |
|---|---|---|---|
| Cores, all validators | 21.3, 18.6, 19.3 | 19.6, 21.1, 19.9 | 20.3, 19.4, 18.7 |
| Switches per second, executor and log writer (thousands) | 41, 46, 44 | 27, 27, 26 | 31, 31, 32 |
| Wait for a core per switch: log writer (µs) | 279, 193, 207 | 412, 485, 545 | 295, 287, 274 |
| The same, mempool | 238, 166, 180 | 118, 147, 199 | 104, 103, 113 |
| The same, consensus | 291, 176, 176 | 190, 253, 205 | 172, 163, 166 |
| p99 (ms) | 2210, 946, 928 | 1070, 2190, 893 | 1286, 1009, 1006 |

**Coalesced hints.** `StoreBatch` and `PrepareBatch` woke their thread at most every 4 ms. I expected to save a core. It
removed 40% of those threads' switches and no measurable processor time, so it was removed.

**A 1 ms sleep in the bulk thread** when it runs out of work, in one run at 10 orders per signature: 1.93 cores and 13,800
switches a second, against 1.89 and 15,400. A burst already delivers several messages per wake-up. Removed.

**A 0.3 ms time slice for latency threads** (`sched_setattr`, effective from Linux 6.12), so that they preempt an
executor when they wake. Against the middle column it cut the three threads' mean wait by 41%, 31% and 23%, at no
measurable cost. It was kept; its effect on p99 was not shown.

Throughput threads run at nice +5 and background threads at +10. That choice was not measured by itself. It has a cost:
where other busy programs share the validator's scheduling group, execution gets a third of their share.

## Result

`furrow bench --validators 100 --rate 20000 --orders-per-request 10 --resting-orders 2000000 --duration-s 60`, one run at
commit c48b03f, in its own autogroup on the shared machine: every order committed, p50 706 ms, p99 882 ms, 3.98 blocks/s,
448 MiB per validator. The validators used 11.9 cores: execution 3.9, network 3.5, signature checks 1.3, mempool 1.0, log
writer 0.9 and hashing 0.6. One validator's fsyncs, preload included, took 5 ms on average and 2% took over 25 ms.
