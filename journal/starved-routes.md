# Routes and signature checks with starved validators

Status: current.

## Problem

On 100 validators at the daily load, 82% of the requests were broadcast, although the inline route could carry them. With 33 crashed on three sites and three voters
at half a core, the chain made 2.9 blocks/s and refused 6% of the orders.

The simulated figures are single runs of `furrow-sim latency --shared-machines --entry-skew 0.8` on 100 validators. Pairs are p50 / p99 in ms. The simulator charges nothing for sending.

## Leaving the broadcast route

Both cases have one site and `--rate 26000 --weight 20`, which has the bytes of the daily load with sessions.

| Cumulative change | Ten validators at a quarter of their speed, with clients | Twelve at an eighth, without |
|---|---|---|
| Before | 65 / 1% refused; 64% broadcast; 1,083 messages/s | 80 / 521; 79%; 1,374 |
| The first three rules below, together | 52 / 861; 1%; 232 | 78 / 429; 37%; 925 |
| The fourth and fifth | 52 / 1,274; 0%; 215 | 74 / 425; 36%; 912 |
| All, with the same day's changes to leaders and admission | 52 / 2,740; 1%; 305 | 51 / 117; 0%; 230 |

The first case's p99 is the slow hosts' own execution lag, for which a real gateway fetches receipts from a peer. In the second, each view change still causes one broadcast, which the censorship bound needs.

1. Congestion no longer ends the route. One long round made every validator congested for 1.1 s. An overdue request now ends it until its batch is listed, and a second one within six overdue ages for that long.
2. Full proposals end it after 100 ms instead of at the second one. A burst of four times the load for 50 ms fills two or three.
3. The estimate of the upload added 25 ms to a round that already included the upload, so the daily load with sessions was at 86% of the limit, and a burst above it.
4. A batch below 4 KiB waits 0.35 ms for each peer. A lagging validator that broadcast alone sent up to 167 batches a second to 99 peers. The simulator cannot show this gain.
5. On a local network, a block with inline requests lists no batch without a quorum's hints. It costs such a batch a round.

A refusal still ends the route. Without that rule, overloaded disks committed 76% of their capacity, because requests were sent on both routes. A further condition on slow rounds changed no result.

On 100 real validators, the daily load then took 71 / 190 and 66 / 207, against 137 / 787 and 114 / 662 for 0.4.0; the leaders' rules changed too. With twelve at a quarter of a core, 35% were still broadcast,
which the simulator had not shown. The traces gave two causes, whose corrections were made after that run:

- About 40 validators never returned. The lower threshold for a return applied after any cause, and counted rounds that broadcast had lengthened to 20 ms. The load now has its own hysteresis, on the unloaded round.
- 83% of the slowest 1% of the orders came from the two authors that used relays, which were drawn from all peers. They are now drawn from the two thirds with the lowest recent round trips. Nearby faulty validators can thus be half of the relays instead of a third.

Rejected on paper: forwarding a lagging validator's requests to the present leader, because the forwarder would pay for junk; and no broadcast during a stall, because censors would gain a proposal's delay.

## The slowest needed voter

A real half-core voter used 0.36 cores: the executor 0.07, the control and bulk lanes 0.08, checks 0.04, the mempool 0.03, redials 0.03 and snapshots 0.03. Each of its threads waited for the quota 60 to 80% of the time, so hops mattered more than any one cost.
I had expected the signatures to dominate. In 20 s it received 21,500 bulk messages of 2 kB, five batches per author and round, and 73 MB on the control lane, against 9 MB at a neighbour.

| Change | Reason or gain |
|---|---|
| Authors seal every two processing times, up to three times the usual spacing | 646 to 543 batches/s in the simulator, whose round time hardly grows. No latency gain was measurable there |
| While at most f validators share checks, a sharing one checks nothing | With 67 connected, it had been assigned 63% of the batches. Its simulated checker fell from 58 to 3 ms a second |
| A first request gets no claims for committed batches, and inline batches are never claimed | Each peer had answered with up to 64 kB |
| Timers that are late for a tenth of the time start the sharing for 10 s, if a round has 16 signatures per peer | A quota builds no queue at the checkers. In twelve seeds of the suddenly slow voter, the median of the longest latencies fell from 9.3 to 5.2 s, and the refusals from 3,414 to 462 of 48,000 |
| Claims for a few peers leave at once | No batch carries them |

With three of 67 at half a core, the simulator went from 963 / 2,360 to 726 / 1,600, at 7 blocks/s and without refusals, together with other components' changes. At a third of a core the voters are below the load, and up to half of it is refused.
Four healthy sites took 454 / 659 before and 470 / 653 after; three sites with 33 crashed took 129 / 306 and 131 / 254.

Not built: a voter could sign the header that f + 1 votes carry without executing. It would then lag without bound, and fewer validators would notice a divergence.

## Capacity

This target is missed. On 100 real validators at 150,000 offered, sharing checks from 60,000 requests/s halved the checkers, from 0.31 to 0.17 cores, but 112,000/s committed instead of 115,000, and the machines idled more.
The threshold therefore stays at 300,000. The batch kernel takes 1.8 to 2.7 µs for a signature, and no function exceeds 3.4% of a validator's profile. A block was executed 117 ms after its proposal at the median validator and 228 ms at the 67th,
so the slowest third of the machines sets the rate. The wider seal spacing applies there too; its own effect on the capacity was not measured.
