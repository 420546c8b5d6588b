# What is left in a median round

Status: current. Nothing was changed.

## Problem

After [late leaders](late-leaders.md) stopped costing time, the median round on 100 validators took 12.0 ms, and 18.2 with 12 of them limited to a quarter of a core. The guesses were starved relays, the leader's 67 signature checks, and pacing.

## Measurements

Mean ms on the path of a median round's last vote, from one traced run each on 34 machines.

| | To the relay | To the voter | Checks and payload | Fsync | Vote | Vote check | Pacing | Selection |
|---|---|---|---|---|---|---|---|---|
| No limits | 2.1 | 3.1 | 1.2 | 2.1 | 2.7 | 0.10 | 0.04 | 0.75 |
| 12 limited | 2.6 | 5.5 | 1.7 | 4.0 | 3.4 | 0.15 | 0.02 | 0.9 |

All three guesses were wrong. Votes are checked as they arrive, so only the last one's check is on the path. A relay forwards 0.03 ms after it has read the proposal. The most frequent relays are among the fastest voters, and a relay's first copy arrives after 1.1 to 1.6 ms.
Each further copy takes 0.3 to 0.5 ms, which is a proposal of 35 to 60 kB on the machine's uplink. The 67th voter is about the seventh recipient of its relay, and with 12 limited it is also among the slowest of the rest.

## Options

| Option | Estimate | Why not |
|---|---|---|
| Send first to the slowest of the voters that the quorum needs | Replaying the traces with each validator's true median delay: the quorum's votes leave after 7.8 to 8.4 ms instead of 8.3, and after 12.9 to 14.3 instead of 14.3 | A leader knows only shares of QCs. That order would equalize them, and relays and successors are chosen by them. |
| A third level of relays | Calculated: 0.5 ms | Release 0.5.0 forwards only a leader's copy. |
| Votes also go to the relays, which form the QC and forward an early proposal | Calculated: a hop and the selection, about 2.7 ms | Ten times the votes. Doubling the packets of requests [lengthened the round](traced-latency.md) by a quarter. |
| Select the payload before the last votes arrive | 0.75 ms a round | Requests travel with the votes, so about a third of them would wait for one more round. |

Fewer bytes in a proposal, and fewer thread hops for the selection and the payload, are what remains.
