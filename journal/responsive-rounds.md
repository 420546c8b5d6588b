# Responsive rounds

Status: partly superseded by [hand-over](hand-over.md) and [short-hops](short-hops.md).

Responsive rounds remain. A slow leader now hands its term over instead of demoting itself, and the figures below are of release 0.2.0.

All runs had 100 validators on 34 eight-core machines, 2 million resting orders and 20,000 orders/s. Pairs are p50 / p99 in ms.

## Against release 0.1.0

Alternating runs of 10 s at a steady rate, each on a new chain:

| | Run 1 | Run 2 | Run 3 | Pending p99 |
|---|---|---|---|---|
| Release 0.1.0 | 689 / 816 | 688 / 814 | 691 / 818 | 311 to 322 |
| Responsive rounds | 65 / 130 | 71 / 147 | 69 / 119 | 59 to 87 |

## The steps

These are single runs on different hosts, not alternating ones, so only the large differences mean anything.

| Build | Result | What the traces showed |
|---|---|---|
| Responsive rounds with inline requests | 115 / 619 | A round took 19 ms, of which two serial fsyncs took 6.9. A leader that had fallen back to direct sends took 50 to 270 ms a round. |
| The same with terms of 16 blocks | 123 / 559 | The tail is slow leaders, not changes of leader. Not kept. |
| One fsync per block; always relay; a slow leader demotes itself | 71 / 139 | An fsync took 3.7 to 4.5 ms. |
| The same with CUBIC in place of BBR | 65 / 107 | Most of the difference was a faster fsync in that run. |
| Pre-zeroed log segments | 65 / 130 to 71 / 147 | An fsync takes 1.6 ms. |

In a microbenchmark on three of the machines, an append with fsync took 5.7, 2.3 and 2.8 ms, and a write into a zeroed file 1.9, 0.8
and 1.0 ms. One later cluster run without zeroing gave 70 / 129, so its gain from end to end is not shown.

On hosts that lost up to 3.8 vCPUs to other tenants, intermediate builds gave 62 / 221, 67 / 236 and 67 / 142.

On one set of machines, in consecutive runs: inline requests 61 / 103, broadcast batches 103 / 163, and the two-chain rule 49 / 96.
The two routes were not compared under faults on real machines.

## Bursts

With `--burst-factor 4`, p99 is 167 to 216 in short runs. The slow rounds are those with full proposals: 242 kB took about 20 ms to reach
the relays, and the round 45 ms.

| Attempt | Result | Kept |
|---|---|---|
| Allow for the upload time before a leader judges itself slow | Removed 25 to 29 false self-demotions per run | Yes |
| Limit inline requests to 128 KiB | 90 / 223: the burst waits instead | No |
| Reno on the control lane, to rule out BBR's pacing | No change; the sender is limited to about 100 MB/s | No |

Not tried: a tree of three levels, which would halve the leader's upload; broadcasting only what a burst leaves over; and smaller
blocks from a leader that measures itself as slow.

The five daily runs gave 93 / 423, 88 / 487, 78 / 169, 74 / 206 and 74 / 180. The first two had gaps of over 300 ms between
commits, whose cause was not traced. The runs with overloaded machines and with censoring validators used the build with Reno.

## Capacity

With three validators per machine, 600,000 and 700,000 orders/s at ten per signature committed about 508,000/s and 455,000/s on
intermediate builds, from one load machine. Release 0.1.0 held 600,000/s. The new rules cost 5 to 12% more per action in such requests, which does not explain all of
it. The cause has not been found.

## Colluding validators on four sites

Longest gap between commits, and share of the orders committed, in one run each:

| Liars | An intermediate build, 30 s | 3f70160, 40 s |
|---|---|---|
| Withheld votes and certificates, partial proposals | 3.0 s, 99.95% | 2.6 s, 99.5% |
| Withheld payloads | 0.84 s, 100% | 2.8 s, 98.8% |
| Unavailable payloads | 2.5 s, 99.5% | 3.1 s, 99.98% |

Whether the second row is a regression or a different leader schedule was not examined. No cluster run includes cbfd4c2 or 10b11db.

## Details at release 0.5.0

### The round time

The *round time* is the lower tercile of the recent times from a proposal to its QC, which faulty leaders cannot move. The view
timer, the relays and the mempool all derive their times from it. If it far exceeds what message delays and the blocks' actions
explain, processors are short. Leaders then pause for the excess, so that fewer and larger rounds leave more time for requests.
