# 100 validators on one machine, with responsive rounds

Status: current.

## Problem

```sh
furrow bench --validators 100 --rate 20000 --resting-orders 2000000
```

On 32 cores without AVX-512 this committed 860 to 3,860 orders/s after 9 s even with 50,000 resting orders, and 710/s with libsodium. With 2 million, the preload itself failed. The aims are all orders at a p99 of
600 ms, and 1,800/s within 2 s with libsodium.

All runs below are single runs of 9 to 20 s on otherwise idle 32-core AMD EPYC virtual machines **without AVX-512 IFMA**, with bursts, and with 50,000 resting orders unless stated. Latencies are those of the
committed orders. "Messaging" is the cores of the network and mempool threads.

## Options

All rows have [the new window and one batch per slow round](overload-detection.md), and ran on one machine after 5 s of warm-up.

| Configuration | Orders/s | p50 / p99, ms | Messaging | Checkers | Idle |
|---|---|---|---|---|---|
| Thread priorities, checkers at `SCHED_IDLE`, shared checks | 9,290 | 923 / 2,060 | 14.4 | 2.8 | 6.4 |
| No shared checks, no zeroing of log files | 10,860 | 886 / 1,407 | 12.5 | 6.2 | 4.2 |
| The second row on the inline route | 12,620 | 994 / 2,230 | 11.6 | 7.9 | 2.6 |
| The second row under `SCHED_BATCH` | 16,900 | 983 / 1,540 | 10.8 | 9.7 | 1.4 |
| Also one priority for all threads | 19,440 | 1,619 / 2,850 | 8.6 | 10.9 | 2.6 |
| Also the inline route | 19,610 | 924 / 1,685 | 6.9 | 11.0 | 2.8 |

I had expected the number of messages to be the whole problem. But with a third as many, messaging still took 12 to 14 cores. The likely reason is that each message woke a thread that preempted a checker or an executor, handled that one
message with cold caches, and slept. Under `SCHED_BATCH` a thread waits for a core, and then handles many messages at once.

In the last two rows the load generator had the validators' priority, and fell behind: their own mean latencies were 684 and 472 ms. They now run at nice +15. On another machine, without warm-up:

| Configuration | Orders/s | Refused | p50 / p99, ms |
|---|---|---|---|
| Broadcast | 20,410 | 0.07% | 590 / 1,152 |
| Inline, which is kept | 20,410 | 0.04% | 459 / 1,365 |
| Inline, 2 million resting orders | 17,330 | 15% | 1,242 / 2,480 |
| Inline, libsodium | 2,170 | | 2,100 / 8,500 |
| The same after 12 s of warm-up | 2,290 | | 1,734 / 2,860 |

The final build, on a third machine:

| Run | Orders/s | Refused | p50 / p99, ms |
|---|---|---|---|
| Two runs | 19,560; 20,340 | 4.2%; 0.4% | 713 / 2,030; 391 / 1,567 |
| 2 million resting orders | 17,700 | 13% | 874 / 2,820 |
| libsodium | 2,220 | | 7,420 / 12,870 |
| The same after 12 s of warm-up | 1,590 | | 6,700 / 7,570 |

On an idle 32-vCPU Zen 5 machine with IFMA and 2 million resting orders, two runs committed 12,950 and 14,010/s, at 1,443 / 3,110 and 1,625 / 3,320 ms.
The validators took 25 cores. These runs were not profiled.

Shared checks were tried again under `SCHED_BATCH`, on a host that withheld 1 to 10 cores, so the comparison is rough. With libsodium, inline committed 1,620/s, broadcast 1,160/s and sharing 1,030/s. With 2 million resting orders, sharing
committed 14,200/s. It cut the checkers to 4.3 cores, but each block waited for claims while 4.2 cores were idle.

## What limits it

With 2 million resting orders and AVX2, the checkers take 10.1 cores, executors and hashers 6.8, messaging and consensus 8.1, storage 2.1 and gateways 1.5; 1.4 are idle. The machine is full, and refuses the
excess. With libsodium the checkers take 20.7 cores, and the network and consensus threads 5.3, which includes 67 signatures per round at each validator. Its first second admitted 13,700 orders, six seconds of work, because
the first large check took that long to show the backlog. The executor now reports a backlog when it forms, but the final build still admitted 16,000. Such a backlog stalls consensus. On the third machine
each stall was followed by about 10,000 more admissions, and thus by another stall.

The likely cause is that the gateway refuses during a stall, so the window sees no offered load and widens. Freezing it meanwhile was tried only on a host that withheld 10 to 16 cores. The window stayed at
0.1 MB, but the first backlog never drained: the generator's resends kept 5 to 7 cores verifying at the gateways, and 15 and 480 orders/s committed. A third run timed out.

**Both latency aims are missed on such a machine.**
