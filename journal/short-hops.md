# Shortening a round

Status: partly superseded by [traced-latency](traced-latency.md) and [hand-over-before-a-term](hand-over-before-a-term.md).

## Problem

A round took 12 to 13 ms on 100 validators, of which three one-way delays are about 4.2. An order waits for about five rounds.

## Options

The prototypes ran on 34 machines at the daily load. Pairs are p50 / p99 in ms, and one run's p99 can be off by a factor of two.

| Option | Result | Choice |
|---|---|---|
| Fixed socket buffers and CUBIC | A slow machine sends 242 kB to ten peers in 10 to 14 ms instead of 20. With constant prices, 66 / 154 to 65 / 132. | Kept. A size that the kernel would reduce is not set, because setting one turns off the kernel's own tuning. |
| Blocks 5 ms apart instead of 10 | 65 / 132 to 59 / 195 | Kept |
| Relays that sign most QCs | Measured only together with the two above and earlier requests: 65 / 246 to 62 / 122 | Kept |
| Forwarding before verifying, with requests in the vote's packet | 54 / 96 to 47 / 122, 50 / 88 and 54 / 101 | Kept. The requests wait at most `network.request_hold_us`, so that a slow disk does not hold them. |
| Forwarding before verifying, with a vote that waits only for the previous height's fsync | 48 / 91, 51 / 100 and 50 / 101 | Rejected; see below |
| Proposals skip the authenticator's thread, and a block whose batches all came inline skips the mempool's | Three thread wakeups fewer before each vote. Not measured alone. | Kept |

## Forwarding an invalid proposal

Recipients limit the signature checks that each peer can waste. A faulty leader could have honest relays spend that budget, and their own
proposals would then be dropped. Relayed proposals now have their own budget, and a relay never again forwards unverified for a leader that has sent it
an invalid one.

## Why a vote still waits for its own fsync

The proof of safety goes through under the three-chain rule. A voter for height h + 2 has its vote for h + 1 on disk, and with it the QC for
h. The start-up rule locks on that QC and abstains for two terms, which covers the forgotten vote.

Liveness fails. The QC for h + 2 can exist while its block is on no disk. If every machine then loses power, and one validator or client has kept
that QC, it becomes everyone's highest. Each later block must extend it, and nobody has it, so the chain stops for good. Repairing that needs a way
to abandon a certified block, for a gain of about 1 ms a round.

## Longer rounds when processors are short

With 100 validators on one machine, the fixed cost of each round takes the time that requests need. A leader therefore pauses when rounds are far
longer than message delays explain. Two versions were wrong:

| Version | Fault |
|---|---|
| Pause for any excess over 25 ms | At 200,000 orders/s a round takes 50 ms because of its orders, and the pause only added to that. Each action now explains 5 µs. |
| Judge by the round time alone | After a simulated overload, blocks stayed 150 ms apart for over 3 s, because the estimate needed 21 new rounds at the paused rate. The latest round must now be slow too. |

## A lagging validator slowed every round

With ten starved executors, everyone's p99 rose to 264 ms. A validator with 64 blocks waiting dropped each proposal's inline batch, and then fetched
it from the leader. Keeping it removed those fetches, from up to 1,413 per validator to 8, but the p99 stayed at 244 ms. In the remaining spikes a leader that was
seconds behind tried to propose for 60 ms before it timed out. It now times out at once.

## With 33 crashed

The p99 was 546 ms on real machines, and is 68 ms on 100 equal simulated ones. The view changes are not the cause: there were 14, of 10 to 35 ms. Every
round needs the slowest of the 67 machines and takes 30 ms, although the median vote takes 2. In a burst, such a round holds more requests than a proposal
can carry, so they take the slower broadcast route.
