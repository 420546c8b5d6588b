# The figures of release 0.3.0

Status: superseded by [performance.md](../docs/performance.md). Several of these cases have not been repeated since.

100 validators shared 34 virtual machines of 8 vCPUs (AMD Zen 5), 2 to 3 ms apart, with the plain flow and 2 million resting orders. `$STEADY` is `--burst-factor 1`, and pairs are p50 / p99 in ms.
[cluster-runs](cluster-runs.md) names the builds.

## The daily load

These are five runs of 60 s with `--stream-connections 10000`, snapshots included. No order was refused, even on its first attempt.
Pending results and disk writes miss their targets.

| Measure | Target | Median | Each run |
|---|---|---|---|
| Committed | 55 / 120; a p99 of 250 in the worst run | 47 / 96 | 50 / 143, 47 / 88, 47 / 92, 46 / 228, 47 / 96 |
| Pending, p99 | 60 | 64 | 73, 55, 62, 157, 64 |
| Cores per validator | 0.8 | 0.67, at 112 blocks/s | 0.67 to 0.69 |
| Peak memory | | 727 MiB | 720 to 748 |
| [Disk writes](../docs/storage.md#cost), GB a day | 300 | 720 | 690 to 820 |

## Five minutes with a crash

This is one run with `--duration-s 300 --stream-connections 10000 --price-drop 0.2 --price-drop-at-s 120`. The drop puts 100,000 accounts
below their margin, and all 1,000 that were sampled were liquidated. No order was refused, even on its first attempt.

| Whole run | Minute 1 | 2 | 3, with the crash | 4 | 5 |
|---|---|---|---|---|---|
| 48 / 110 | 48 / 98 | 47 / 129 | 50 / 125 | 49 / 103 | 48 / 100 |

![Latency over time through a price crash](images/price-crash.png)

Trades took the book down to 0.9 million orders. The exchange rejected 4.9% of the actions because the generator reused a blocked id, and 0.3%
because their market was paused.

On machines with 4 vCPUs, the same run also refused no order. It took 77 / 380, with a p50 of 74 in the first minute and 73 in the last.

## Latency

Each row is one run of 6 to 24 s. No order was refused in any of them. The last five rows have 200,000 resting orders.
The rows with several sites had `trace_file` set, and 15 to 20 s of warm-up.

| Case | Options | Target | Result | Met |
|---|---|---|---|---|
| Mixed request sizes | `--large-request-share 0.01` | 55 / 120 | 42 / 73 | Yes |
| 100,000/s | `$STEADY --rate 100000` | p99 250 | 122 / 206 | Yes |
| 200,000/s, 10 per signature | `$STEADY --rate 200000 --orders-per-request 10` | p99 160 | 101 / 190 | No |
| A step to 100,000/s and back | `$STEADY --step-rate 100000` | p99 300 | 133 / 242 | Yes |
| One validator is paused for 20 s, and one rejoins with an empty disk | | Their clients wait at most 30 more | 49 / 87 through ten validators that include them; 46 / 82 and 46 / 86 through the others | Yes |
| Ten executors are starved | | The same | 61 / 133 through them; 55 / 112 and 54 / 111 through the others | Yes |
| One machine in ten is overloaded | 16 busy processes on each | 1.5 times the daily p99 | 48 / 83 | Yes |
| One machine in ten has a slow disk | 300 operations and 50 MiB a second | The same | 43 / 75 | Yes |
| The leader is killed | SIGKILL, the 10 s around it | p99 200 | 51 / 198 | Yes |
| The leader is paused | SIGSTOP, the 10 s around it | p99 400 | 47 / 328 | Yes |
| 33 censor and stretch their terms | `furrow-liar --behaviors censored_batches,stretched_terms` | p99 1,500 | 131 / 624 | Yes |
| 33 crashed | | p99 160 | 93 / 370 | [No](#crashed-validators) |
| All traffic at three validators | `--ingress-count 3` | 20 more | 43 / 68 | Yes |
| All traffic through three followers | | 20 more | 48 / 78 | Yes |
| Three sites, with round trips of 80, 150 and 200 ms; the two nearest have 67 validators | 4 vCPUs per machine | 450 / 650 | 611 / 1,349 | [No](#distant-sites) |
| The same; the two nearest have 66 | The same | 450 / 650 | 824 / 1,130 | [No](#distant-sites) |
| Four sites, with round trips of 70 to 215 ms | [The network](cluster-runs.md#colluding-validators) | | 696 / 1,303; another run, with 6 s of warm-up, 791 / 2,130 | |
| Fixed cadence | `genesis --min-block-interval-ms 250` | 4 blocks/s; p99 850 | 4 blocks/s; 683 / 806 | Yes |
| Two-chain commit rule | `genesis --commit-rule two_chain` | | 37 / 71 | |

[The journal](cluster-runs.md#colluding-validators) has the wide-area runs with lying validators.

## Capacity

A capacity should hold for 2 minutes with 99.9% committed and a p99 of at most 1 s. Unless stated, each row here is one run of only 6 to 8 s, with `$STEADY`
and 4 to 5 s of warm-up. Every capacity target is missed.

| Validators | Orders per signature | Target, orders/s | Offered | Committed | p50 / p99 of those |
|---|---|---|---|---|---|
| 100, shared | 1 | 450,000 | 200,000 | 200,000 | 260 / 384 |
| | | | 300,000 | 233,000 | 503 / 990 |
| | 10 | 800,000 | 450,000 | 450,000 | 226 / 302 |
| | | | 600,000 | 507,000 | 442 / 632 |
| | | | 1,100,000 | 482,000 | 502 / 793; refusals took 43 at p99 |
| 34, one per machine, with `mempool.target_queue_delay_ms=450` | 1 | 1,000,000 | 500,000 | 494,000 | 557 / 949 |
| | | | 1,000,000 | 436,000 | 731 / 1,600 |
| | 10 | 2,000,000 | 1,200,000 | 622,000 | 637 / 860 |
| 100 on one 32-vCPU machine, with bursts and [a localnet's settings](../docs/mempool.md#many-validators-on-one-machine); two runs of 15 s | 1 | 20,000 at a p99 of 600 | 20,000 | 12,950; 14,010 | 1,443 / 3,110; 1,625 / 3,320 |

![Latency of the committed orders against the offered load, on the shared cluster](images/latency-against-load.png)

After all 100 validators were killed and restarted at the daily load, commits had paused for 2.9 s; the target is 2 s. Upgrading them
all at once from release 0.1.0, with 200,000 resting orders, paused commits for 4.0 s. [sync.md](../docs/sync.md#speed) has
more restarts, and [storage.md](../docs/storage.md#cost) the size of the history. `tools/plot_reports.py` draws both plots from reports.

There are no figures for 300 validators, 100 validators with a machine each, or the shared cluster without AVX-512.

## What limits the missed rows

The journal has the [traces](../docs/tracing.md) and attempts for [latency](traced-latency.md),
[overload](overload-detection.md), [one machine](batch-scheduling.md) and [disk writes](write-accounting.md).

### The tail of the daily load

The slowest orders arrive in a burst and meet a slow leader. A large proposal then needs 9 ms instead of 3.5 to reach the voters.

### Crashed validators

With 33 crashed, every round needs the slowest of the remaining 67 validators, and takes about 20 ms. In a burst, such a round holds more requests than
a proposal can carry. Of the slowest 1% of the orders, 88% took the broadcast route.

### Distant sites

If the two nearest sites hold a quorum, the median round takes 115 ms, of which 92 are the round trip. The slowest rounds take over 300 ms, mostly
while the leader waits for a vote. If they do not, a round takes 170 ms, and three of them already exceed the target. In both cases, requests take the broadcast
route and wait more than a round for their block.

### Throughput

Decoding, lookups, indexes and hashing run on several threads, but the exchange rules run on one. With a machine for each validator, that thread
took 1.5 µs per order while three vCPUs were idle. [Sharding the rules](sharded-rules.md) was no faster.
On the shared cluster the machines are three quarters full. With all validators on one machine, each
of them checks and executes every order, which fills the machine, and the excess is refused.
