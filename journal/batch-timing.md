# When batches are sealed, and how popular validators spread them

Status: partly superseded by [request-routes](request-routes.md) and [admission-window](admission-window.md).

At moderate load requests now travel inline, and the two seal settings are gone. The seal just in time remains for long rounds, and so
do the relays of popular validators.

All runs: commit 8d7a836, 100 validators on 34 eight-core machines, 2 ms round trips, 1 Gbit/s per machine, 250 ms blocks,
20,000 orders/s at one per signature, 100,000 resting orders, 6 to 7 s each. The variants ran in turn, three times.

## Timing

Each batch is 99 messages, and a message costs far more than its bytes. Sealing often keeps latency low; sealing rarely saves
processor time.

| Option | Batches per validator per second | p50, ms | p99, ms | Busy cores per machine |
|---|---|---|---|---|
| At an age of 50 ms (`fixed_seal_interval_ms = 50`) | up to 20 | 710, 705, 704 | 851, 843, 841 | 2.7, 2.4, 2.4 |
| Just in time, twice per block | 8 | 680, 680, 678 | 805, 804, 803 | 1.5, 1.4, 1.4 |

Just in time won on both counts and became the default of release 0.1.0. It needs the time of the next proposal. Wall clocks that differ by tens of
milliseconds would make batches miss their block at each change of leader, so every validator tracks the schedule on its
monotonic clock from the proposals that it receives.

One seal per block was rejected on paper: a batch that misses its proposal then costs a whole interval for a whole interval's
requests, so a miss rate of 1% would decide the p99. With a second seal 40 ms later, a miss delays only requests that have barely
waited.

## Short intervals

These runs had 2 million resting orders and no bandwidth cap, 10 s each, one run each.

| Setting | Blocks/s | Round, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| 25 ms, the certificate broadcast before each proposal (49cba84) | 33.5 | 20.5 | 135 | 224 |
| 25 ms, an imminent proposal carries the certificate (8d7a836) | 38.6 | 14.9 | 120 | 205 |
| 20 ms, `seal_margin_ms = 6` | 33.3 | 22.4 | 150 | 280 |
| 15 ms, `fixed_seal_interval_ms = 35` (75f0ac2) | 43.3 | 16.7 | 125 | 413 |

A round takes 9 ms when the network is quiet. At these intervals 100 authors send 3,200 batches a second to each validator, and
the proposal and votes queue behind them in the machines' network stacks. Shorter intervals only add messages.

## Relay groups

Commits a36fad2 and dcaaab1 cut those messages, and 1fcb171 removed them again. Ten authors form a group and send their signed batches
to one member, which collects them for a few milliseconds and sends one message to each peer. The machines had 3 ms round trips and more
competition from other tenants than above; 200,000 resting orders, 6 s, one run each.

| Interval | Option | Bulk messages per validator per second | Round, ms | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 25 ms | Direct | 3,100 | 21.8 | 147 | 252 |
| 25 ms | Groups, collected for 3 ms | 1,270 | 15.8 | 147 | 520 |
| 25 ms | Groups, collected for 6 ms | 720 | 13.6 | 122 | 621 |
| 25 ms | Direct, with clients at only 10 validators | 430 | 8.3 | 101 | 135 |
| 15 ms | Direct | | | 152 | 413 |
| 15 ms | Groups, collected for 6 ms | | | 132 | 264 |
| 15 ms | Direct, with clients at only 10 validators | | | 90 | 153 |

I expected a p50 of 85 ms. The members do not seal within 3 ms of each other, so a group left in about four messages, and a longer collection adds to
every order's latency. The rows with 10 authors are the best that any grouping could reach, without its extra hop: barely 100 ms. Groups also put
ten authors behind one machine, and at 25 ms the p99 doubled. On one machine they were worse throughout (50 ms blocks: p50 183 against 168 ms), because
the authors' signatures and the heartbeats of now idle links cost more than the messages saved.

Three alternating runs without groups showed no change from the other work since 5fafa10: p50 181, 168 and 145 ms before, and 160, 155 and 150 ms at db546bb.

## Popular validators

All traffic entered at one validator, which would have to upload 2 Gbit/s.

| Option | Committed | p50, ms | p99, ms |
|---|---|---|---|
| Send to every peer (`relay_threshold_bytes_per_s = 0`) | 87%, 97%, 100% | 5,990, 5,410, 5,780 | failed, failed, 7,110 |
| Relay through about 10 peers | 100% | 686, 682, 682 | 809, 806, 806 |

Relaying costs about 3 ms against evenly spread traffic, so there was nothing left for the other candidate to gain. That one,
handing requests to other authors, was not built: it has the same extra hop, and it would let one account's requests overtake
each other in different authors' batches.
