# When a session resends

Status: current.

## Problem

With 33 of 100 validators silent on four sites, 95 to 96% of the generator's default flow committed, and all of its plain flow. The [first explanation](cluster-runs-0.5.0.md) was that a block skips a request
without an answer. That was the smaller part. Sixteen validators over emulated links, with five crashed and one link delayed by 300 ms at times, gave this at 20,000 orders/s:

| Flow | Refused as `overloaded` | Skipped | Resends |
|---|---|---|---|
| Sessions | 30,656 | 243 | 237,571 |
| Plain | 190 | 0 | 16,478 |

A log of each move showed the order of events. The whole chain became 3 s late, so every session's timeout expired and each resent all its requests. The copies filled the admission window. A refusal then moved the session again but
left its accepted requests behind, where later ones overtook them. The plain flow's routes hold one millisecond of requests, so only the late ones moved.

## Rules

| Rule | Reason |
|---|---|
| With over 64 open requests, the C++ client's fixed timeout also needs the commit of a later request, or two timeouts without any commit | A resend helps only if the endpoint is worse than the others |
| That commit counts after half a result timeout | After a gap, the endpoints report one block at slightly different times |
| Each commit extends the measured timeout of a route of over 64 requests | The endpoint works, and the move is costly |
| A session that moves takes its accepted requests | Otherwise its later ones overtake them |
| The gateway reports a skip, after the receipts of its block | No timeout has to detect it. Before the receipts, the skip of a replaced version would cause a needless failover |
| All three clients treat that report like a refusal, and change the endpoint | It is unproven, so an endpoint could otherwise hold a session by repeating it |
| After a skip or an overload, the generator first waits until its accepted requests are decided | It resends equal bytes. A gateway ignores those while it holds them, and a leader while an uncommitted block does |
| A session has at most 4,096 unanswered requests, and the generator neither visits nor resends those in flight | See [a saturated generator](#a-saturated-generator) |

Not built: the entry validator could hold or resubmit an early request itself. That would let a client make it send one request many times.

## Measurements

Other work loaded the 32-vCPU machine to two or three times its cores, so only the counts are reliable. The rules were not measured one by one, except for the report of a skip.

Seven validators on three cores had the four sites' round trips, and two were crashed. One of the others got 450 ms more each way for 2.5 s in every 7. The load was 10,000 orders/s for 24 s, and the builds alternated.
The new one is "sessions: report skips, and move a session only when that helps".

| Build | Orders lost | Resends | p50, ms |
|---|---|---|---|
| Before | 1.3%, 1.8% | 90,581, 87,490 | 1,320, 1,249 |
| After | 0, 0 | 7,823, 17,538 | 1,100, 1,051 |

Four validators over loopback on 12 shared cores got 600,000 orders/s for 6 s, ten per signature. Three alternating runs lost 0.6%, 0 and 27.8% before, with 36,464, 0 and 248,204 resends.
With "client: give a late endpoint time to report a block that others have" they lost 0, 2.8% and 0, with 0, 9,879 and 0 resends.

A proxy dropped the first of a Python maker's ten requotes, on four local validators. All ten had committed after 239, 239, 243 and 249 ms if it also dropped the `skipped` frames, and otherwise after 51, 45, 43 and 41 ms.

The share of delivered requests that execute in `test_request_order.py` did not rise: it was 0.62 to 0.90 in twelve runs. Most of the others are orders that the client gives up because a cancel of another key waits.

### A saturated generator

After all validators restarted on saturated cores, the load sometimes stayed at a fifth for a whole request lifetime. The chain was idle, and the generator's threads spent 71% of their time in the periodic scan of their sessions.
Each expired cancel made it queue the whole backlog again, and the copies had expired when they reached the validators. The window alone did not end that: the ninth restart took 38 s.
With the shorter scan too, 14 restarts took 1.5 to 5.3 s. A generator that lacks the CPU time for its rate still falls behind, and sooner than with the plain flow.

### A refused cancel under overload

This remains. A refused cancel gets every request in flight behind it skipped, and the session waits for those reports before it resends them. With 100 validators at 200,000 orders/s, just above their capacity, sessions
committed 150,000 to 165,000 a second with a p99 of 4 to 7 s. The plain flow's was 670 ms.

"client: try dropping the requests in flight behind a refused cancel" gave those requests up instead. On four validators with links of 800 kB/s, one run at 20,000 orders/s committed 127,663 orders against 131,112,
and 22,281 were skipped against 754, so it was removed. The skipped requests take capacity either way. A mempool that also refused each request whose `after` it has just refused would avoid that; it is not built.

## The latency of sessions

On 100 validators at one site, a later pair of runs gave a p50 of 45 ms with sessions and 44 without, so the earlier 107 against 60 is unexplained and did not recur. A request with a session and a trade key is about a third larger,
so bursts leave the inline route at a lower rate.

On four sites it was 581 against 553 ms. A session stays at one validator, so two validators each took a tenth of the traffic. That is above `relay_threshold_bytes_per_s`, and a random relay adds a wide-area hop.
In the traces, those two had 96% of the slowest hundredth, which waited 350 ms for a proposal instead of 114.

The latency scenario was changed for an experiment, so that each of 1,000 accounts with Zipf weights kept one validator. It ran `four_sites` at 27,000 orders/s with a weight of 10. Pairs are p50 / p99 in ms for three seeds.

| Build | Relays | |
|---|---|---|
| Earlier | Random | 488 / 708, 499 / 700, 485 / 679 |
| | None | 472 / 619, 463 / 638, 464 / 593 |
| Later, with faster rounds | None | 445 / 578, 437 / 641, 436 / 558 |
| | The nearest peers | 448 / 1,268, 434 / 628, 441 / 1,170 |
| | **Only above half of the uplink** | 448 / 647, 447 / 710, 437 / 575 |

Nearby relays lengthened the tail at small sites, probably because each then exceeds its limit of relayed batches per second. No relays at all would let a popular validator [saturate its uplink](batch-timing.md).
