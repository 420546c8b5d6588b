# Pacing early proposals, and what traces of real TCP show

Status: current.

## Problem

On four sites, 100 real validators took 571 / 964 ms (p50 / p99) where the simulator gave 457 / 614. The guesses were congestion windows, retransmission timeouts and head-of-line blocking.

## The gap was in the comparison

The simulated figure ends at the entry validator, and the real one at a client at the first site. These are traces of one run of 20 s on 34 machines, with the plain flow, before the changes below.

| Mean ms of an order | Simulated | Real | 33 down, simulated | 33 silent, real |
|---|---|---|---|---|
| Until its batch is sent | 9 | 16 | 16 | 27 |
| Until it is proposed | 103 | 109 | 148 | 172 |
| Until a QC commits it | 325 | 328 | 485 | 588 |
| Until it is durable at the entry validator | 22 | 27 | 31 | 37 |
| p50 / p99 there | 457 / 623 | 476 / 642 | 675 / 901 | 824 / 1,068 |
| p50 / p99 at the client | 532 / 831 | 551 / 862 | 743 / 1,082 | 905 / 1,272 |

With all validators up, each site's real votes are within about 5 ms of the simulated ones. With a bare quorum, every round waits 30 to 80 ms for the last voter, which was mostly on
three machines, in its fsync or before its payload was complete.

CUBIC without slow start after idle on all machines gave 553 / 922, so no gain. The machines' MTU is 60,000 bytes. Ten emulated client connections with a round trip of 215 ms and 0.05% loss show what
1,500 bytes would add. The figures are the mean / p99 of the extra one-way delay, from one run of 40 s:

| Flow | BBR, MTU 60,000 | CUBIC | BBR, MTU 1,500 | CUBIC |
|---|---|---|---|---|
| 200 requests/s | 6 / 171 | 3 / 113 | 6 / 178 | 3 / 131 |
| Their results | 1 / 7 | 1 / 8 | 20 / 274 | 3 / 98 |

The gateway keeps the host's congestion control, because loss limits CUBIC's rate for a distant subscriber.

## Pacing

A timeline of each height showed another loss, in both. A term's blocks left at 0, 35, 121 and 194 ms, and the next term's at 362. The voters that set the pace could use them only from 70, 168 and 243 ms on, less the transit.
An order that arrived in between missed a block for nothing.

With votes to all, two heights take one round trip C between the farthest voters that need each other. A leader whose ordinary round takes R now sends block h + 1 at C − R − 5 ms after height h opened.
These are 50 simulated validators, one seed of 15 s, at the entry validator:

| Delay after the height opened | Four sites | 16 crashed | Ten regions | 16 crashed |
|---|---|---|---|---|
| None | 449 / 605 | 648 / 840 | 308 / 500 | 742 / 1,000 |
| 25% of the voters' round trip | 440 / 583 | 624 / 782 | 314 / 504 | 750 / 1,022 |
| 40% | 429 / 579 | 636 / 824 | 316 / 503 | 778 / 1,026 |
| R is that round trip | 416 / 558 | 625 / 762 | 325 / 525 | 762 / 998 |
| R is 110% of it | 419 / 563 | 620 / 770 | 306 / 499 | 737 / 952 |
| R is the longer of it and the leader's last measured round (kept) | 417 / 560 | | 307 / 502 | 733 / 983 |

If R is too small, late proposals lengthen C, which delays the next ones further. A measured R also covers real fsyncs and wakeups, for which 110% was a guess.
Faulty leaders cannot raise C, which is a lower tercile, and the delay never outlasts the parent's QC.

Requesting a missing batch at once instead of after 5 ms, and six batches a round instead of four, gained nothing beyond the noise.

**The floor.** Under `three_chain`, an order for the fourth site, which gets 16% of them, needs 215 ms to and from it, 107 to a leader at the first site, 277 until that site has the third QC, and at the overall p99 about 100 for the next block.
That is 700 ms without any jitter, sealing, fsync or loss, so the target of 720 at p99 is out of reach. A client that uses its nearest validator saves the first 320.

## Equivocation

A leader that split the votes with two early proposals kept its term until the certificate deadline, for about 1.1 s. A validator now suspects it on a second signed block, or on more than f votes for others.
With `latency --validators 22 --duration-s 30 --weight 100 --warmup-s 5 --behaviors early_proposals`, p99 in three seeds fell from 1,933, 2,070 and 2,960 ms to 885, 934 and 1,024.

## 300 validators

`furrow-sim latency --validators 300 --duration-s 3 --warmup-s 5` simulates ten regions, and takes 5 minutes and 8 GB.

| Grew with n² | Change | Effect |
|---|---|---|
| The leader sent each early proposal again, with a QC, to every peer: 5 MB ahead of its vote and its next block. | As many copies as 10 ms allow, and the relays' fallback for the others | 402 / 594 to 355 / 541; 100 validators take 310 / 496 |
| Each vote caused four scans of all validators, and at the leader a scan for each peer. | Counts by block, and no scan without a suspicion | They took 14% of the simulator's time. It charges a fixed cost for a vote, so latency is unchanged. |

1,000 validators were not run. By calculation, at 1 Gbit/s and 15 blocks/s, they would need:

| Cost | At 1,000 | Remedy |
|---|---|---|
| Votes to all | 15,000 messages a second each way, with a signature each | Regional collectors |
| A QC | 44 kB. A term's first proposal takes 40 ms through relays, and distant voters forward up to 44 MB a term to its leader. | Aggregate signatures |
| A view change | Every timeout carries a QC to every peer: 350 ms of upload | The QC's height alone, and the QC on request |
| Batch references | 17 kB in a block, or 140 ms of upload | Relays for early proposals |
| Sealing | 350 ms between an author's batches, and at least 375 ms for a claim without one | Authors that merge a region's requests |
| Wide-area mode | It starts at a round trip of 150 ms | The collectors |
| Connections | 2,000 sockets, and 3,300 idle heartbeats a second each way | Longer heartbeats |
