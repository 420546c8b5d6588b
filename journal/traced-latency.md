# What traces of 100 validators show

Status: current.

## Problem

The daily load took 48 / 110 ms (p50 / p99) against a goal of 45 / 80. Histograms could not say which stage made the slowest orders slow, so the node got
[tracing](../docs/tracing.md). These are mean times in ms, from a run on 34 machines that gave 47 / 93:

| Stage of an order | Median | Slowest 1% | Stage of a round | Median | Blocks over 90 kB |
|---|---|---|---|---|---|
| Until it is proposed | 10.6 | 22.9 | Two hops of the proposal | 3.5 | 9.2 |
| Three rounds | 26.5 | 56.5 | Checks and signing | 0.7 | 0.8 |
| The QC reaches the entry validator | 4.7 | 9.6 | The fsync | 1.1 | 1.4 |
| Its fsync | 1.5 | 9.1 | The vote | 2.3 | 2.4 |
| | | | The next payload | 0.6 | 1.4 |

The slowest orders came from bursts that met a slow leader. The first vote took 0.8 ms and the 66th 2.2, but the node spent only 13 µs on each: they
queue in the machines' tunnels.

## Changes

Real runs last 10 s. Each of the three builds ran on other machines, so only the rows that name one build are a fair comparison.

| Build | Daily | Three entry validators | Ten starved executors | 33 crashed |
|---|---|---|---|---|
| 1. Tracing only | 47 / 93 | | 61 / 176 | 158 / 385 |
| 2. One thread, uneven relays, [a hand-over before the term](hand-over-before-a-term.md) | 39 / 74, without streams | 49 / 95, with requests every 3.3 ms | 61 / 133 | 92 / 359 |
| 3. Absent leaders, lagging validators inline, major senders | 41 / 84 | 43 / 78 | 53 / 140 | 94 / 280 |

| Change | Its own gain | Choice |
|---|---|---|
| The authenticator and consensus run on the control lane's thread | Build 2: a median round of 7.0 ms against 7.6, although the latter run got only 72% of the load | Kept |
| Each relay has one recipient fewer than the previous one, and relays are the nearer peers | Calculated: 14 uploads in series instead of 19. Not measured alone. | Kept |
| Every validator sends its requests every 3.3 ms, outside the vote's packet. A sent request had missed 0.43 blocks on average. | Build 2: 47 / 101 against 39 / 74. The extra packets lengthened the median round to 8.8 ms. | Rejected |
| Only major senders do so | Simulator, three entry validators: 35.6 / 47.4 to 34.7 / 47.3 | Kept |
| Major senders get the proposal without a relay | The same: to 35.3 / 47.1, and with both 33.2 / 45.7 | Kept |
| A lagging validator stays on the inline route | Not measured alone. Each of the ten had broadcast a batch every 6 ms. | Kept |
| Reporting a receipt before the local fsync of its QC | Estimated: 1 ms at p50 | Rejected. After a power loss of all machines, no disk might prove the commit until the chain resumes. |
| Stripes, or a third level of relays | Calculated: under 2 ms in a burst's round, less 0.5 ms for the extra messages or 1.7 for the extra hop | Not built |

## What still limits

**33 crashed.** The guess was a fault that involves dead peers. The traces show none: the 51st vote arrived after 11 ms and the 66th after 25, and two machines
that the host starved cast 74% of the last votes. Every hop and thread wakeup took two to four times as long there. Fewer wakeups shortened the rounds, and
view changes then set the p99 until absent leaders were skipped.

In build 3, rounds took 14.5 ms while all requests went inline and 21 while some were broadcast, and 88% of the slowest orders were broadcast. After one stall,
validators took 6 s to return to the inline route. They assumed a wide-area network from a quorum's round trip of 20 ms, which is then the slowest peer's. They now use the
median round trip, and count only connected peers. The traces hold no round trips, so this cause is inferred.

**Starved executors.** No view change and almost no broadcast is left. Rounds take 9.4 ms, and a quorum
needs 67 of the other 90. The slowest rounds, of 23 to 37 ms, carry bursts of over 200 kB.
