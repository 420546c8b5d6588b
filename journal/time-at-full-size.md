# Where the time goes on 100 validators

## The question

One machine cannot hold 100 validators at the daily load without making processors the only limit. So: on 100 validators over 34 machines, where does an order's time go, what does a validator spend its processor time on at capacity and with a starved needed voter, and what does each change of release 0.6.0 gain there?

## Set-up

100 validators with default settings share 34 virtual machines of 8 vCPUs (AMD Zen 5), 2 to 3 ms apart through tunnels that use the machines' own cores. Four more machines run `furrow bench`: 20,000 orders/s in bursts, with sessions, one order per signature
and 2 million resting orders. The commit rule is `three_chain`, and blocks are at least 5 ms apart. The hosts took 0.4 to 0.9 vCPUs of the median machine and up to 3.9. A *limited* validator has a cgroup quota, of 5 or 10 ms in every 20. Pairs are p50 / p99 in ms.

## Before the changes (f3fcc0bc)

Each row is one [traced](../docs/tracing.md) run of 20 s.

| Case | Latency | Blocks/s | Time in rounds of over 50 ms | A validator's cores; waiting for a core |
|---|---|---|---|---|
| The daily load | 63 / 250 | 90 | 6.6% | 0.62; 0.22 |
| The same, 12 validators limited to a quarter of a core, clients at the others | 148 / 905 | 36 | 31% | 0.60; 0.55 |
| A steady 68,000 orders/s | 141 / 636 | 45 | 5.5% | 1.18; 1.53 |
| A steady 150,000 orders/s for 15 s, 0.6% refused | 270 / 1,998 | 20 | Not traced | 1.57; 3.44 |
| The daily load on three sites, the first site crashed, three of the rest limited to half a core; 6% refused | 1,603 / 4,220 of the committed | 2.9 | All | 0.44; 0.17 |

**At the daily load an order took 63 / 250. The limit is about 25:** three rounds at the least block interval of 5 ms, half a round's wait, four one-way trips of 1.25 ms, one fsync and a proof check.

| ms after a block's proposal, median and p99 of the blocks | Half of the validators | 67 | 90% | The last |
|---|---|---|---|---|
| Received | 3.0 / 11 | 3.7 / 13 | 6.3 / 24 | 21 / 102 |
| Batches complete | 3.7 / 15 | 4.4 / 18 | 7.4 / 31 | 23 / 121 |
| Vote fsynced and sent | 4.9 / 17 | 5.9 / 21 | 11 / 55 | 26 / 107 |
| Executed | 5.8 / 21 | 6.7 / 26 | 11 / 43 | 40 / 194 |
| Committed durably | 35 / 92 | 36 / 96 | 40 / 106 | 69 / 252 |

| | Computing | Sending | On disk | Waiting |
|---|---|---|---|---|
| The median round of 9.7 ms, on the path of its last vote | 1.1 ms | 6.5 ms for three hops, whose wire time is about 3.8 | 1.4 ms | 0.6 ms for batches and execution |
| The median machine | 2.5 vCPUs, half of that in the kernel | 11 MB/s | Busy 15%, at 31 MB/s | 4.9 vCPUs idle |

The last validators were on the three machines whose hosts took the most time, in 80% of the blocks.

Inside the node the median order waited 3.5 ms until it was sent, 9.8 until it was proposed, 33 until a QC committed it, 5.3 for that QC and 1.8 for its fsync.

What this chose:

- **The tail is waiting for others.** Every round of over 50 ms at the daily load began a term of a leader whose votes were already late. A limited validator that was hundreds of blocks behind held its term for 370 to 860 ms.
- **With 33 crashed, the starved validators do optional work.** One of them led 16 of 58 blocks, every request was broadcast, and redialling the crashed peers took a fifth of its profile's samples.
- **At capacity the machines are busy.** At 150,000 orders/s a validator spent 0.38 cores on execution, 0.27 on signatures, 0.22 on the network, 0.18 on snapshots and compaction, 0.15 on hashing, 0.10 in the mempool, 0.11 in the gateway, 0.07 on the log and 0.07 on the index.

## After the changes (c2915875)

Each set of machines differs, by up to 1.5 times in the processor time of an order, so only runs on one set compare. On this one the hosts took 0.4 to 0.8 vCPUs of the median machine and up to 4.6. The runs alternate and last 20 s. No order was refused in them.

| Case | Build | Run 1 | Run 2 | Run 3 | Median | Longest gap between commits | Cores |
|---|---|---|---|---|---|---|---|
| The daily load | 0.4.0, plain flow | 43 / 226 | 50 / 238 | 84 / 434 | 50 / 238 | 237 to 403 | 0.50 to 0.56 |
| | c2915875 | 51 / 133, from four of the five generators | 53 / 275 | 46 / 117 | 51 / 133 | 40 to 47 | 0.54 to 0.55 |
| 12 limited to a quarter of a core | 0.5.0 | 130 / 1,030 | 77 / 541 | 112 / 503 | 112 / 541 | 363 to 990 | 0.58 to 0.60 |
| | c2915875 | 42 / 167 | 71 / 489 | 52 / 342 | 52 / 342 | 82 to 563 | 0.52 to 0.54 |

**At the daily load an order took 51 / 133, against the limit of about 25.** The second run was traced; the traces of three machines are missing, so the last column is a lower bound.

| ms after a block's proposal, median and p99 of the blocks | Half of the validators | 67 | The last that was traced |
|---|---|---|---|
| Received | 3.4 / 10 | 4.5 / 12 | 28 / 300 |
| Batches complete | 3.9 / 10 | 5.1 / 14 | 36 / 319 |
| Vote fsynced and sent | 5.4 / 12 | 7.3 / 18 | 27 / 126 |
| Executed | 5.6 / 16 | 7.1 / 21 | 65 / 487 |
| Committed durably | 34 / 63 | 35 / 69 | 94 / 603 |

| | Computing | Sending | On disk | Waiting |
|---|---|---|---|---|
| The median round of 9.3 ms, on the path of its last vote | 0.9 ms | 6.3 ms for three hops | 1.7 ms | 0.5 ms for batches and execution |
| The median machine | 2.3 vCPUs, half of that in the kernel | 11 MB/s | Busy 20%, at 34 MB/s | 5.0 vCPUs idle |

The last validators were on two starved machines in about 80% of the blocks. No gap between commits reached 50 ms, and 1% of the requests were broadcast.

### Along the way

These compare builds on other sets of machines, one run each, so they show each group of changes only roughly. [Late leaders](late-leaders.md), [the routes](starved-routes.md), [wakeups](fewer-wakeups.md), [background work](background-work.md) and [execution](execution-cost.md) have each change by itself.

| Build | Its changes | The daily load | 12 limited | Broadcast with 12 limited |
|---|---|---|---|---|
| 2ef1d5cc | Probes, a first exit from the broadcast route, fewer wakeups | 71 / 190 and 66 / 207; 0.4.0 took 137 / 787 and 114 / 662 | 116 / 360 | 35% |
| 40545c10 | No sticky hysteresis in the route, fast relays, the new admission | 68 / 316 | 64 / 190 | 1% |

### Capacity and overload

One run of 15 s each, at a steady rate, on the machines of the first table. The latency is that of the committed orders.

| Offered a second | 0.5.0: committed; latency | c2915875: committed; latency | c2915875: skipped, of the accepted |
|---|---|---|---|
| 120,000 | 119,900; 175 / 429 | No report, because the generators were stopped too early; a mean of about 210 | |
| 160,000 | 159,400; 286 / 1,234 | 157,300; 350 / 957 | 0.20% |
| 200,000 | 93% of four generators' orders; 482 / 6,130 | 189,400; 555 / 1,466 | 0.04% |
| 400,000 | | 201,100; 497 / 1,818 | 0.16% |
| 900,000 | | From two of five generators: 719 / 3,210 | 1.0% |

Four validators of 0.5.0 diverged in its runs, and none of the later builds in any run. No order was refused as `no_quorum`. At 160,000 a validator took 1.44 cores instead of 1.64, and its checkers 0.16 instead of 0.26.
It refused 1.5% where 0.5.0 refused 0.4%. So **the highest rate with a p99 of 1 s has not risen measurably;** the overload's tail is shorter, but above 1 s.

### Faults

| Case | Build | Result |
|---|---|---|
| Three sites, the first crashed, three of the rest limited to half a core | 40545c10 | 5.2 blocks/s; 976 / 1,872; 1.8% refused |
| | c2915875, with nearly full disks | 6.2 blocks/s; 817 / 1,655; 99.74% committed. Commits resumed within 0.5 s after a pause of three validators for 8 s |
| The same at a quarter of a core | f3fcc0bc; 40545c10 | 20% committed at 0.8 blocks/s; 24% at 2.5 |
| 20 million resting orders, all killed and restarted under load | a51ff837 | No commit for 10.1 and 9.5 s. One validator's log has 2.6 s for reading the snapshot, about 4 for rebuilding its indexes and 1.5 for the replay |
| The same state, five disks erased and three validators paused for 30 s | a51ff837 | 74 / 476; the highest peak was 4,911 MiB, against the usual 4,006 |
| Four sites, 200,000 resting orders | 0.5.0; a51ff837 | 569 / 904 and 513 / 841; 513 / 821, and 522 / 831 after a governance change |
| The same with 33 silent, clients at all | 0.5.0; a51ff837 | Only one of three generators ended in time, and another one for each build. Their logs show 5.3% and 1.5% of the orders failed, nearly all at the generator with the busiest session. Medians were about 900 |

## What stands in the way

- **The median** is five rounds of 9 ms, of which three hops take 6.3: [a proposal's copies leave one after another](median-round.md).
- **The tail at the daily load** is no longer a leader. The slowest 1% entered at validators on starved machines, which sent them 70 ms late and made their commits durable 80 ms late. Only a client can avoid such an endpoint.
- **With 12 limited,** the hosts starve about ten more, so the quorum includes slow voters, and a leader that stalls within its term still costs 250 to 560 ms.
- **Capacity** is the processors': 1.3 to 1.7 of a machine's 8 vCPUs are idle, and the kernel takes 2.0, much of it for the tunnels. Execution and hashing are a third of a validator's time, and [their profile is flat](execution-cost.md#what-stands-in-the-way); no other thread has over an eighth.
- **A restart** rebuilds the indexes of 20 million orders, three validators to 8 vCPUs. Storing them would enlarge every snapshot.
