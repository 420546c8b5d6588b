# Measuring release 0.5.0 on 100 validators

Status: current.

## Questions that one machine cannot answer

100 validators saturate one 32-core machine, and the simulator has no congestion control, TLS or contention for cores.

1. With the new executor's threads, sessions and the nearby batch fetch, is the daily load on a local network no slower than on 0.4.0?
2. Does 0.4.0's collapse on four sites with 33 silent validators still happen?
3. Do the simulator's gains on four sites hold over real TCP?
4. Does every acknowledged commit survive a power loss on all machines?
5. Where does real TCP lose the simulator's gain, and why do sessions cost latency? This needs traces and socket statistics.
6. What are the release's latency and capacity, also with 300 validators, and do the promises hold on four sites?

The smallest cluster that answers them is the one of [0.3.0's runs](cluster-runs.md): 34 machines with up to three validators each, and one for the load.

## Before the wide-area rounds

The machines had 8 vCPUs each, of which other tenants took 0.4 to 1.7 on the median machine and up to 5.6 on the worst. Each row is one run of 20 s
(with silent validators, 60 and 40 s) on a new chain, at 20,000 orders/s with one order per signature, under `three_chain` with blocks at least 5 ms apart. The runs of one network are in the order shown.
The local network had 2 million resting orders and round trips of 2 ms; the four sites had 200,000.

| Network | Build and flow | p50 / p99, ms | Resends | Peak memory, MiB | Disk writes, GB a day |
|---|---|---|---|---|---|
| Local | a426cae4, sessions | 109 / 612; 8 orders skipped | 3,503 | 1,392 | 852 |
| | 0.4.0 | 123 / 549 | 5,601 | 748 | 696 |
| | a426cae4, plain | 88 / 354 | 7,688 | 1,391 | 832 |
| Four sites | a426cae4, sessions | 985 / 2,030 | 5,262 | 395 | 890 |
| | 0.4.0 | 684 / 1,218 | 562 | 238 | 741 |
| | a426cae4, plain | 602 / 986 | 568 | 369 | 716 |
| | a426cae4, sessions | 672 / 1,097 | 103 | | |
| The same, 33 silent | a426cae4, sessions | 19% committed | 61,236,784 | 381 | |
| | a426cae4, plain | 1,230 / 1,871 | 0 | 388 | 592 |

The local figures say more about the hosts than the builds. The state's second copy nearly doubled the memory.

### The generator's resends

With silent validators the chain was healthy and the generator collapsed. The busiest session has 3,000 requests/s, each of which names the latest cancel in `after`. One early timeout left it a backlog of a whole
lifetime. When its oldest cancel expired, the successor was signed again and the backlog resent. By the end of that pass the next cancel had expired. The oldest request never had the time to commit, so none
did, and the loop starved the lane's other sessions.

Sixteen validators over emulated links, five of them crashed, with a fixed cadence and four pauses of 2.5 s, reproduce it. Now a resend needs the measured result timeout of remaining lifetime, so one pass drops
everything older. In one run each, resends fell from 30.3 million to 0.43 million, and the load recovered instead of staying at zero. Clients that renew their cancels do not drop them, and are unchanged.

[session-resends.md](session-resends.md) has the cause of the remaining losses.

A second collapse followed a power loss on all 100 validators, at only 5,000 orders/s: for the remaining minute half of the orders committed, after 8 s. The chain was nearly idle. Each frame that ended a request made the generator scan
that request's whole session, so its thread had no time to write to its sockets, and what it wrote had expired. The first guesses, the mempool's throttle and the gateway's lookups of expired requests, were wrong.
A session of over 64 requests is now scanned once in 50 ms, and the margin applies to first sends too. On 16 local validators that were down for 15 s, three runs never recovered; with the change, one run took about 2 s.

## With votes to all and early proposals

The set-up is the same, on other machines. Other tenants took 0.6 to 0.9 vCPUs of the median machine and up to 4.5. Rows are in the order of the runs.

| Network | Build and flow | p50 / p99, ms | Blocks/s | Resends |
|---|---|---|---|---|
| Four sites | a5ee44c2, which lacks both; sessions | 718 / 1,215 | 7.4 | 0 |
| | 0.4.0 | 639 / 1,186 | 7.7 | 473 |
| | b5f98b08, sessions | 629 / 956 | 9.7 | 670 |
| | b5f98b08, plain | 571 / 964 | 10.1 | 665 |
| | 0.4.0 | 619 / 1,034 | 8.0 | 280 |
| | 5c9bd480 with the experiment below, sessions | 629 / 975 | 9.6 | 0 |
| | The same, `two_chain` | 524 / 852 | 9.9 | 1,330 |
| 33 silent | a5ee44c2, sessions | 71% committed | 2.0 | 656,038 |
| | b5f98b08, sessions | p50 1,566; 95.8% committed | 3.6 | 141,790 |
| | b5f98b08, plain | 999 / 1,816 | 5.0 | 331 |
| | 0.4.0 | 1,503 / 4,850 | 2.9 | 50,685 |
| | 5c9bd480 with the experiment, sessions | p50 1,221; 95.2% committed | 4.5 | 170,344 |

The simulator gives 457 / 614 for four sites, so real TCP keeps only part of its gain; no trace shows where the rest goes. Sessions cost about 55 ms at p50, for an unknown reason.

The experiment kept a session of over 64 requests at a slow endpoint instead of moving it early. It did not reduce the losses and was removed.

On one site, with 2 million resting orders, ddf353bc gave 107 / 454 with sessions and 59 / 203 and 61 / 365 with the plain flow, alternating with 0.4.0's 68 / 588 and 61 / 438. Some of those machines lacked AVX-512.
Its preload took 52 to 54 s against 30 to 32, which is not profiled.

## A power loss

ddf353bc ran on 100 validators at 5,000 orders/s with sessions, through a 20% price drop, a partition into halves for 10 s, a power loss on 33 validators, and one on all 100. The checker read the disks before the restart.
Its 17 exercised promises held; streams, rejoin times and market data were not recorded. Every block that a client had heard was on all 100 disks, and commits resumed within 0.45 s of each heal.

## Where the time goes

These traced runs of 20 s preceded paced proposals. Every machine had AVX-512, and other tenants took 0.2 to 0.8 vCPUs of the median one.

| Network and flow | p50 / p99, ms | Finding |
|---|---|---|
| Four sites, plain, BBR | 551 / 862 | 476 / 642 at the entry validator. The simulator had been compared without the client's round trip, so the loss to real TCP was a wrong guess |
| The same, CUBIC everywhere without slow start after idle | 553 / 922 | No gain |
| The same, sessions | 581 / 866 | The two busiest validators used relays; see [session-resends](session-resends.md) |
| 33 silent and already demoted, honest endpoints only | Plain 905 / 1,272; sessions 855 / 1,221 | All committed |
| One site | Plain 44 / 400; sessions 45 / 182 | The tails are single gaps of 423 and 208 ms |

On machines without AVX-512, 200,000 plain orders/s were offered once to each of three set-ups. Sharing checks from 160,000 requests/s committed 157,000 a second, not sharing by rate 193,000, and 0.4.0 200,000.
The threshold is now 300,000. That default was not run on such machines, and the gap to 0.4.0 is unexplained. With sessions the two settings committed 166,000 and 148,000, at a p99 of 4 to 7 s.

## The release's runs

[performance.md](../docs/performance.md) has them. The four sites ran the build before "storage: derive a reported commit whose parent only the snapshot holds", and the rest that commit.
Two runs on one site were discarded because a script offered a second load beside them. The reports of a first cluster of 300 validators were not fetched. There the plain flow committed 99.96% at 22 blocks/s, with pending results at a p99 of 913 ms.
The published run is from a second cluster, at 11 blocks/s and with a gap of 1.5 s. It is not traced.

On one site, traces of 0.4.0 and of this release with sessions give rounds of 6.6 and 7.3 ms, and 34.4 and 38.6 ms at the entry validator. No single stage explains it: each hop is about 0.2 ms longer,
and a request waits 2.7 instead of 1.2 ms to be sent. In the three alternating pairs the gap at p50 was larger, 14 to 20 ms.

## The release's fault checks

Both ran 100 validators at 3,000 orders/s with sessions and 20,000 resting orders, with recorded streams. Each had a 20% price drop, a market listing, a partition into halves and a power loss on all machines, after which the checker read the disks.
The 19 exercised promises held in both; market data was not recorded.

| Network | Further faults | Checked results | Longest resume; rejoin | Copies of each reported block |
|---|---|---|---|---|
| Four sites, 110 s | A power loss on the second site's 33 validators | 287,815 | 1.6 s; 2.1 s | 100 |
| One site, 75 s | 33 accomplices with every behavior but silence | 168,830 | 3.1 s; 2.4 s | All 67 honest disks |

The liars slowed the chain to 1.9 blocks/s and a p50 of 1.8 s, the outages included.

## One machine

These are three alternating runs on 32 cores, of 0.4.0 and 1a670416, which precedes the hashed price levels. The host's other tenants delayed the runs by 27 to 394 CPU seconds each.

| Measure | 0.4.0 | Plain flow | Sessions |
|---|---|---|---|
| `execution_benchmark`, 5,000 actions each 250 ms, 4 threads, ns per action | 1,706, 1,869, 1,430 | 1,823, 1,629, 1,894 | 2,361, 2,286, 2,107 |
| 16 validators at the daily load for 10 s, p50 / p99 | 30 / 72, 27 / 67, 27 / 59 | 31 / 77, 27 / 58, 31 / 77 | 35 / 117, 30 / 102, 27 / 77 |
| Their CPU time, s | 167, 170, 167 | 181, 175, 174 | 194, 194, 194 |

## Sessions and proofs, before the new executor

The builds ran alternately, three times each, on one virtual machine with 32 cores (AMD EPYC), over loopback, under `three_chain` with blocks at least 5 ms apart.
Each run is `furrow bench --validators N --rate 20000 --resting-orders 2000000 --duration-s 15 --warmup-s 2`, with one order per signature. Every order committed with a verified proof.
The host took 0.02 to 0.06 vCPUs, and 0.46 in the first runs of 0.4.0.

| Validators | Build and flow | p50 / p99 of each run | Validators' CPU time, s |
|---|---|---|---|
| 4 | 0.4.0 | 22 / 32, 22 / 33, 22 / 32 | 66, 66, 66 |
| 4 | Current, `--plain-flow` | 22 / 35, 22 / 30, 22 / 32 | 68, 61, 67 |
| 16 | 0.4.0 | 27 / 78, 26 / 50, 26 / 45 | 246, 234, 239 |
| 16 | Current, `--plain-flow` | 26 / 48, 25 / 47, 26 / 48 | 245, 224, 236 |
| 16 | Current, with sessions, trade keys and replaces | 26 / 85, 26 / 64, 26 / 65 | 278, 279, 275 |
