# Dividing signature checks between validators

Status: current. [starved-routes](starved-routes.md) adds the rules for a few slow validators.

## Problem

At one order per signature, the batch checkers took 3.7 µs per order, as much as the executor, even with the vector kernel.
Three validators share eight hyperthreads, which gives each about 6 µs per order at 400,000 orders/s for everything.

## Design

A verdict needs one honest checker, so f + 1 equal claims suffice. Claims travel over the authenticated links and are not
signed or certified: each validator counts for itself, and checks the batch itself if claims are missing. The verdicts cannot
differ from a full check, so no consensus rule changed and the feature can be on in some validators and off in others. 42 of 100
check each batch, so that eight slow ones do not matter.

## Measurements

100 validators on 34 eight-core machines, 2 ms round trips, 250 ms blocks, 2 million resting orders, one order per signature.

Commit 8d7a836, 200,000 orders/s for 10 s, on and off in turn:

| | Checker cores per validator | Busy cores per machine | Refused | p99, ms |
|---|---|---|---|---|
| Off | 0.79, 0.78, 0.79 | 6.4, 6.0, 6.1 | 1.1%, 0.5%, 0.3% | failed, 1,666, 1,266 |
| On | 0.40, 0.39, 0.39 | 5.5, 5.2, 5.2 | 0.2%, 0%, 0.05% | 1,308, 1,011, 1,040 |

The first version sent claims in messages of their own every 60 ms. That cost 0.10 core in the control lane, 0.02 in the mempool
and more in the kernel, a large part of the saving. Claims now travel with the next batch: the control lane fell from 0.10 to 0.04
core (49cba84 against 8d7a836, one run each).

With libsodium instead of the kernel, one run of 8 s each:

| | Offered | Committed per second | p99 of committed, ms |
|---|---|---|---|
| Off | 20,000 | 20,000 | 1,062 |
| Off | 28,000 | 27,700 | 1,998 |
| On, threshold 10,000 | 45,000 | 33,700 | 2,600 |
| On, threshold 10,000 | 60,000 | 23,400 | 3,610 |

The expected gain was 2.4 times; it was 1.2, and overload made it worse. The likely cause, which was not confirmed: once the checkers queue for over
250 ms, claims come late, validators fall back to checking everything, and the queue grows further. A claim timeout that follows
the local queue's length was added later; see [capacity-tail.md](capacity-tail.md).

## Choice

Sharing starts when a validator's own checkers saturate, or above 160,000 requests/s. At low rates the checks are a small share of the
processor, and waiting for claims delays `pending` results by up to 100 ms.

The first choice was a fixed threshold of 60,000 requests/s. It never helped a processor without the vector kernel, and with responsive
rounds the wait for claims delays commits too. [admission-control.md](admission-control.md) has the runs.

## The wait for claims

On one simulated site, 100,000 orders/s took 48 / 91 ms (p50 / p99) and 200,000 took 333 / 507. The step was the sharing: a vote needs the execution of an earlier block, which waits for claims. A claim waited up to 150 ms
for a batch to travel with, and long rounds make authors seal less often. These are 100 validators at 200,000 orders/s, one seed each:

| | One site | `two_chain` | Ten regions | `two_chain` |
|---|---|---|---|---|
| Before | 333 / 507 | 327 / 598 | 510 / 814 | 649 / 1,002 |
| A claim waits half a round, and 37 to 150 ms | 124 / 224 | 161 / 301 | 512 / 817 | 544 / 926 |
| With a quorum 50 ms away, only saturation starts sharing | | | 408 / 703 | 339 / 561 |
| A threshold of 300,000 | 71 / 184 | 60 / 155 | | |

Validators got 1,700 messages a second before and 2,400 after. The simulator overstates both effects: each request stands for 200, so authors have too few batches to carry claims.
Without any sharing, one site took 62 / 160 in a shorter run, although the simulated checkers have cores to spare.

Before the shorter wait, 100 real validators on 34 machines without AVX-512 were offered 200,000 orders/s, in one run each. They committed 157,000 with the threshold of 160,000, on 1.25 cores each, and 193,000
when only saturation started the sharing, on 1.79. The threshold is therefore 300,000 now. Release 0.4.0 committed 200,000 with the same sharing, and both runs waited about 50 ms a round for execution, so claims are not the whole cause.
On 50 validators in ten regions, 55 ms of the remaining latency was the simulator's charge for writing a block's batches, of which a node writes most on arrival.

## Sharing under contention

At 100,000 orders/s on 100 validators, the median checkers took 0.55 of 1.76 cores. Slow machines shared through saturation, but a fast one that reported contention never did. Contention now starts the sharing at a sixth of the
threshold, if the load exceeds the inline route, the quorum is near, and most checks would be skipped.

The first version needed only a third to be skipped. These are its p50 / p99 in ms on one machine, in alternating runs:

| Case | Without | With |
|---|---|---|
| 7 validators, 5 cores, 56,000 orders/s | 172 / 374, 149 / 340, 148 / 315 | 251 / 525, 109 / 218, 247 / 620 |
| 16 validators, 16 cores, 80,000 offered | 358 / 592, 333 / 742, 516 / 1,094 | 307 / 575, 413 / 1,344, 435 / 1,064 |
| Committed per second | 50,600, 75,200, 75,100 | 53,800, 73,400, 69,900 |
| 16 validators, 24 cores, 120,000 offered | 421 / 896, 282 / 542, 283 / 840 | 289 / 582, 263 / 482, 269 / 711 |
| Committed per second | 81,200, 82,900, 92,500 | 81,800, 95,200, 89,100 |

Seven were slower in two of three runs, and sixteen gained no capacity, so both sizes are now excluded. The rule rests on one comparison of 100 validators, in which a threshold of 60,000 took the checkers from 0.31 to 0.17 cores.
**It is not expected to raise the highest rate**, at which most checkers saturate and share anyway: the sampled slow machines checked about 45% of the signatures there, and under 0.2% of their deferred batches lacked claims.

A batch's claimants are now a bit set in its table entry, instead of a vector that each claim searched. In 50 s of 100 simulated validators, `record_claim` took 9.9 and 10.9% of the samples instead of 16.1 and 15.7, in builds that
also differed elsewhere. On real validators it took 0.5 to 1.6% before.

These were read from the profiles of 100 validators, and not built:

| Option | Reason |
|---|---|
| Larger jobs | Batch verification already accepted over 95% of the signatures. |
| A cache of decoded keys for the batch equation | It would save an estimated 1 to 2% of all samples. |
| Fewer receipt lookups in the gateway | They take 0.3%. A third of the gateway's time is its own clients' signatures, and a quarter the kernel's. |
| Holding submissions for 5 ms, to fill the vector lanes | It would save an estimated 2%, and delay every order of a contended node. |

## Details at release 0.5.0

### The rules

Each batch's digest assigns it to f + 1 connected validators and a few *spare checkers*. They tell those that asked which batches
they found wholly valid. The others skip a batch's checks once f + 1 distinct peers have claimed it, because one of them is
honest, and check it themselves if the claims do not come in time. A validator's first request gets the claims of recent checks too. While more than f share checks, each waits longer if its own checks queue, since its
peers' do too. While many batches get too few claims, up to f more validators check each one.
