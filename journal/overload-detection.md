# Distinguishing overload from slow rounds

Status: current.

## Problem

[The first window](admission-window.md) narrowed whenever requests were late. On 100 validators, three to a machine, 200,000 orders/s take about 320 ms without any
backlog, which is about the target delay. 2% were refused, although the previous design had committed 99.9%. With libsodium on one machine, the same window admitted 21,000
orders that never committed.

## Causes and changes

| Cause | Evidence | Change | A test of it |
|---|---|---|---|
| Late requests counted as overload. | The run above | The window narrows only while clients offer 5% more than commits. | `RefusesNothingAtASteadyDelayAboveTheTarget` |
| Batches followed the round time, a tercile of 63 rounds that moves only after 42 slow ones. | 2,850 batches/s at each validator, in rounds of 68 ms | In a slow round, the next batch waits for the next proposal. This replaces two spacing rules. | `SealsOnceInASlowRoundBeforeTheRoundTimeShowsIt` |
| The cancels' reserve was 64 KiB/s at each validator: 53,000 cancels/s in all. | With libsodium, 26,600 orders stayed unresolved behind a window of 0.1 MB; none after the change. | The reserve follows the window. | `ReservesRemainWhenOtherAuthorsOverfillTheWindow` |
| The peak rate can stem from a preload with 256 orders per signature. | From reading | A backlog at the checkers caps it. This also lets the usual load replace the retention of the peak while idle. | `CheckerBacklogOverridesAnEarlierPeakAndTheUsualLoad` |
| A narrow window limited blocks to 32 KiB while over 1 MB was already admitted. | 70 to 120 batches/s were reported as overdue. | A block may hold a quarter of the backlog. | `BlockHoldsAQuarterOfABacklogThatExceedsTheWindow` |
| The gateway itself refuses during a stall, so the window saw no refusals and reopened. | From reading | A stall continues a run of refusals. | `StallDoesNotEndAnOverload` |
| A checker queue that emptied for a moment ended every wait for claims. | In the simulator, sharing gained nothing on half of the seeds. | The wait follows a decaying peak of the queue's delay. | `WaitsLongerForClaimsWhileOwnChecksAreSlow` |

The commit gap of 1.4 s at 500,000/s was no fault of the control. In that run and in three others, most link timeouts involved validators 14, 48 and 82, which shared one machine, and
14 was a leader that only some peers could reach. That machine served 3% of the clients, enough to set the p99 of those runs.

## Wrong guesses

- **The commit rate over one target delay as the reference for overload.** It recovers quickly after a stall, but is noisy. At 110% of the capacity the simulator's p99 was 477 to 608 ms, against 360 to 430 with an
  exponential average. Requiring both gave 420 to 500 ms. The average's price: with no spare capacity at all, a stall of 500 ms narrows the window, and 1.6% of the next 5 s are refused.
- **Queued checks mean saturated checkers.** Their results pass through the executor, so a busy executor looks the same. Sharing then started needlessly, and cost 5% of the throughput. It now also needs a job that
  waited for a checker.
- **Any lasting queue shows the capacity.** A stalled checker with two requests queued made it about zero. Random runs then refused a trivial load, and one waited for claims until an honest leader was demoted.
- **Ending the longer wait for claims within seconds.** Two of four seeds had a p99 over 1.7 s.
- **Three target delays at a low capacity** instead of two and a half. A flood's p99 rose from 0.9 to 1.2 s.

## Results

In the simulator, after 3 s of each overload:

| Limit | Offered | Seeds | Committed | p99, ms | Before |
|---|---|---|---|---|---|
| Execution | 110% | 4 | 93 to 99% | 407 to 431 | 97%, 338 |
| Execution | 200% | 4 | 96 to 97% | 371 to 374 | 98%, 381 |
| Disks | 300% | 1 | 103% | 876 | 99%, 1,111 |
| Links | 300% | 1 | 97% | 822 | 98%, 942 |
| Signatures, 2,000/s before sharing | 1,000% | 24 | 130 to 167% | 885 to 1,448 | 1,400 to 2,200 |

A block is 2.5% or more of such a measurement. On 100 validators with three to a machine, single runs of 6 to 10 s; the machines differ, and so does the rest of the node:

| Offered | Before: committed, p50 / p99 | After |
|---|---|---|
| 200,000/s | 98.0%, 318 / 572 | 99.98%, 286 / 616 |
| 300,000/s | | 233,000/s, 503 / 990 |
| 600,000/s, ten per signature | 584,000/s, 354 / 659 | 474,000/s, 486 / 866 |
| 1,200,000/s, ten per signature | 516,000/s, 446 / 935 | 439,000/s, 492 / 945 |

**The aim of 95% of the capacity at a p99 of 500 ms is still missed.** At 600,000/s, 2.8 MB of a 4.4 MB window were unlisted, so blocks did not lack requests. The executor's thread needed 1.1 µs of processor time per
order instead of 0.8, and about a round for each block. Blocks of a quarter of the window make rounds of 90 ms, and an order needs over five. A p99 of 500 ms would need half of that window, and
[small blocks](admission-window.md#wrong-guesses) cost throughput. At 300,000/s, 128 of 2.4 million orders expired.
They hardly waited in a queue, because the slowest commit took 1.7 s of a lifetime of 10 s. Two machines kept losing their links in that run, and a client also reports a refused order as expired if
another copy may have been accepted. Which of the two applies was not confirmed.

## Overload by signature checks

100 libsodium validators on one machine committed 2,785 of 20,000 orders/s. At the simulator's 55 µs for a check, that load needs 110 cores, and 32 cores could check 5,800 orders/s if they did nothing else. So the low rate is the machine's limit.

In the simulator, seven validators that could check 500 requests/s were offered 10,000/s for 20 s, with a lifetime of 3 s. The chain kept committing, and reached about the checkers' rate after 10 s. 2,879 orders of the first two seconds expired, because the
window is open until a request is late, and 496 later ones. The p99 stayed between 2.7 and 6.7 s; the smallest window alone holds over 2 s of such a capacity. Nothing was changed for it.
