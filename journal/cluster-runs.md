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

The executor's thread takes 1.5 µs per order and sets the pace, while signatures take 0.6 cores. Its profile is flat: no function has more than a tenth.
The moving market has 2.4 times the fills of the static one, so these figures are not comparable with those of 0.2.0.
[execution-capacity](execution-capacity.md) has the design that a million orders a second needs.

## Runs that were discarded

| Run | Cause |
|---|---|
| A daily run with 45 / 80 | One of three load shards started late, so the rate was 11,600/s. |
| The first five-minute crash | The next case restarted the validators during the final check, and the report was lost. |
| The second | The machine with the oracles' shard was lost, so the prices never fell. |
| The first killed and paused leaders | The script asked the wrong port who leads, and hit nobody. |
| The first run of the checker | The oracles' shard started late, and reading the disks after the power loss outlasted the load. |
