# Measuring release 0.3.0 on 100 validators

Status: current.

## Problem

The rules, the leaders, the admission window and the gateway were rebuilt side by side, against the simulator and small local networks. This entry
records what real machines showed of each intermediate build. [docs/performance.md](../docs/performance.md) has the set-up and the current figures.

Pairs are p50 / p99 in ms. A cell is one run of 8 to 20 s. Each column is from other machines or another minute, and the hosts' other tenants took
up to 3.6 of a machine's 8 vCPUs, so only differences of about a factor of two mean anything at p99.

## Against the previous release

The two releases alternated on the same machines, each on a new chain, with the default workload and 10,000 streams, for 15 s.

| Seed | 1b2973f | 0571652 |
|---|---|---|
| 1 | 70 / 142 | 52 / 104 |
| 2 | 69 / 349 | 49 / 101 |
| 3 | 68 / 141 | 53 / 99 |
| Cores per validator | 0.76 to 0.78 | 0.60 to 0.61 |
| 33 crashed, constant prices, one run | 147 / 404 | 163 / 563 |

With all 100 validators on one 32-core machine without AVX-512, three alternating runs committed 1,148, 1,470 and 1,391 of 20,000 orders/s on
1b2973f, and 863, 3,201 and 3,864 on c6fd2e4. The host was short of processor time during the first pair. Both releases collapse there.

Fifteen seconds are too short for the old funding scan to refuse orders. The changes were not measured one at a time.

## The intermediate builds

| Case | a208ef7: new rules, hand-over, short hops | ee5d6cd: also the window | 29e4d0e: requests in the vote's packet | f929c94: fewer overdue reports, larger blocks |
|---|---|---|---|---|
| Daily load | 49 / 94 | | 54 / 101 | |
| A step to 100,000/s | | 109 / 173 | | 115 / 281 |
| 100,000/s | 114 / 256 | | | 113 / 190 |
| 200,000/s, share committed | 99.9% | 98.8% | 75% | 98.0% |
| Ten starved executors | 50 / 204, and 1.5% refused at first | 70 / 264 | 66 / 244 | 77 / 684 |
| All restart, commit gap | 4.6 s | | 6.7 s | 5.1 s |

- **Most of the daily gain came before the new mempool.** No later change shows a gain above the noise, requests in the vote's packet included.
- **Serving a slow validator's clients works, but slow validators still cost everyone.** Their clients' p99 was within 25 ms of the others' in all three
  later runs. The others' p99 more than doubled, because such a validator still gets terms and yields each through a view change. The first column starved
  the executors harder than the others did.
- **Overdue reports made a slow chain slower.** The simulator gives each component its own core, so it missed that; see [overdue-batches](overdue-batches.md).
- **A restart is mostly log replay.** Each of those restarts came within two minutes of a run at 200,000 orders/s.

## Capacity with a machine for each validator

34 validators on b319e88, with `mempool.target_queue_delay_ms` at 450, for 8 s each.

| Offered, orders/s | Workload | Committed | The executor's thread, cores | The validator, cores | Idle vCPUs |
|---|---|---|---|---|---|
| 500,000 | Default | 494,000 | 0.77 | 3.3 | 3.3 |
| 1,000,000 | Default | 436,000 | 0.80 | 3.3 | 3.1 |
| 750,000 | Static | 554,000 | | 3.6 | 3.0 |
| 1,200,000, ten per signature | Default | 622,000 | 0.90 | 2.3 | 4.9 |

The executor's thread takes 1.5 µs per order and sets the pace, while signatures take 0.6 cores. Its profile is flat: no function has a tenth of that thread.
The moving market has 2.4 times the fills of the static one, so these figures are not comparable with those of 0.2.0.
[execution-capacity](execution-capacity.md) has the design that a million orders a second needs.

## Each change by itself

Release 0.1.0 and 63097c4 alternated on the same machines. The old release ran its own generator for 12 s, with a steady load, constant prices, 200,000 resting
orders and no streams, all of which favour it.

| a11e3c2 | 63097c4, 60 s |
|---|---|
| 680 / 804 | 50 / 143 |
| 686 / 818 | 47 / 88, 47 / 92 |
| 686 / 820 | 46 / 228, 47 / 96 |

Then one setting at a time was changed, for 8 s each with one seed, after a restart of all validators:

| Setting | p50 / p99 |
|---|---|
| Defaults, before, between and after the others | 48 / 103, 51 / 92, 49 / 89 |
| A fixed cadence, on another chain | 683 / 806 |
| `mempool.use_inline_route=false` | 96 / 209 |
| `consensus.use_hand_over=false` | 57 / 125 |
| `network.use_cubic=false` and `network.socket_buffer_bytes=0` | 52 / 89 |
| `network.share_thread_with_consensus=false` | 49 / 88 |

The last two show no gain above the noise. Runs of 10 s had given 39 / 74 and 41 / 84 on other machines, which five minutes of runs did not confirm.

## The builds behind the manual's figures

| Figures | Build |
|---|---|
| Five minutes with a crash, on 8 vCPUs | c6fd2e4 |
| One validator per machine | b319e88 |
| 300,000 orders/s; the trace with 33 crashed | Build 3 of [traced-latency](traced-latency.md) |
| The trace of the daily load | a1a27c3 |
| The checker's run | 77343cb |
| Simulator seeds | dca00bb |
| Censors on four sites | e605b21 |
| The other rows | 63097c4 |

In the upgrade from 0.1.0, that release's generator reported 110,000 receipts as wrong. On four validators, the same happens for orders
that are rejected as `below_min_notional`, a reason that it cannot decode; the present generator accepts those receipts.

## Runs that were discarded

| Run | Cause |
|---|---|
| A daily run with 45 / 80 | One of three load shards started late, so the rate was 11,600/s. |
| The first five-minute crash | The next case restarted the validators during the final check, and the report was lost. |
| The second | The machine with the oracles' shard was lost, so the prices never fell. |
| Three runs of settings, and a daily run with 37 / 80 | Load shards started late, or while the validators restarted. |
| The liquidation check of the crash on 4 vCPUs | The next case stopped the validators during it. The latencies were kept. |
| The first killed and paused leaders | The script asked the wrong port who leads, and hit nobody. |
| The first run of the checker | The oracles' shard started late, and reading the disks after the power loss outlasted the load. |
| The second | A wrong setting kept 33 validators from starting. It gave the same verdict as the third, which had the same fault, except that `complete_streams` held. |

The third run of the checker is [below](#crashes-a-partition-and-a-power-loss). Its book stream had no change at height 352,
where two were expected, and six at height 357, where five were. The recording was not kept. The checker now compares a book frame with the sum over the heights that it covers.

## Fault tests of release 0.3.0

These runs used release 0.3.0 on the shared cluster.

### Crashes, a partition and a power loss

One chain went through a 20% price drop and the faults below, at 10,000 orders/s with 100,000 resting orders. Only 67 of its 100 validators ran, 33 of
them with libsodium, beside two followers. The checker read its 580,000 committed requests.

| Fault | Measure | Bound | Result |
|---|---|---|---|
| A partition for 30 s; a power loss on every machine | The last acceptance of an order | 1 s | 0.6 s |
| | From the heal or the restart to the commit of a new order | 5 s | At most 1.8 s |
| The power loss | Disks with each block that a client had heard, before any restart | 67 | 67 |
| 104 restarts, 9 with an empty disk and 4 with an old one | The longest time to a vote | 30 s | 2.6 s |

That run is not a pass: it also killed 33 of the 67 without declaring the quorum loss, and the checker did not yet allow summed book frames.
So it says nothing about `commits_resume` in that period or about `complete_streams`. The other 17 promises held.

### Colluding validators

The network had four sites with round trips of 70 to 215 ms, 8 ms of jitter, 0.05% loss and 1 Gbit/s and 4 vCPUs per machine. Every third validator
ran `furrow-liar --lie-percent 100`, with all 33 as `--accomplices`. The daily load went to the honest validators, on a book of 200,000
orders. Each row is one run of 10 to 40 s, in which the load generator verified the proofs. The independent checker was not run.

| `--behaviors` | Longest gap between commits; bound 5 s | p50 | p99 |
|---|---|---|---|
| `withheld_votes,withheld_certificates,partial_proposals` | 3.4 s | 1.6 s | 4.3 s |
| `withheld_payloads,selective_votes` | 0.8 s | 1.3 s | 2.2 s |
| `unavailable_payloads,selective_votes` | 0.7 s | 1.4 s | 2.1 s |
| `censored_batches,stretched_terms` | 4.1 s | 1.8 s | **4.9 s; the target is 3.5** |
| `silence`, from its onset | 2.6 s | 1.6 s | 3.8 s; 2.3 s after 20 s |
| Those 33 crashed | 1.3 s | 1.4 s | 2.6 s |

In the first row 99.89% of the orders committed, with the censors 99.94%, and otherwise all. The censors had a new chain. The other rows ran in this order on one chain, so later ones gained from earlier demotions.

### Soak results

`soak.py --duration-s 360 --seed 13 --max-gap-s 6` ran with release 0.3.0 on a shared 32-core machine, with jemalloc's heap profiler on: 7 validators, of which 1 lied, and a follower,
at 1,000 orders/s with 5 per signature and 5,000 resting orders.

| Measure | Result |
|---|---|
| Verdict | All 19 promises hold. |
| Random faults | 53 |
| Heal to a new commit: median; slowest | 0.4 s; 0.8 s |
| Last order accepted after a quorum loss | 0.82 s |
| Rejoin: median; slowest | 0.5 s; 2.5 s |
| Memory of the validator that was never restarted | 43 MiB at first, and 96 at the end, still rising |
| Most memory of any honest validator | 107 MiB |

Two longer soaks of that release had violations: 7.2 s without a commit, and commits during a declared quorum loss. The first's likely cause, a starved machine,
is [unconfirmed](checker.md#two-soaks-with-violations). In the second the paused validators had resumed: the kernel sends them SIGCONT when the soak's shell exits, so start a background soak with `setsid`.

The final check takes about a seventh of the soak's duration. The largest parts of the memory growth are bounded caches that were still filling, mainly that of
segment indexes; [the journal](memory-growth.md) has the profiles.
