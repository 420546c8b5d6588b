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
