# A shared window and an own window

Status: current. It replaces the three stages of [admission-window](admission-window.md).

## Problem

Once sessions [no longer stalled](bugs/refused-cancel-stalled-its-session.md), committed orders still took 5 to 11 s under overload. A trace of one validator's window every 400 ms, on real processes, showed four causes.
The simulator had shown none, because its load has no cancels and its clients never change their validator.

| Seen | Cause |
|---|---|
| A backlog of 1.5 MB behind a window of 0.4 MB | The window was fully open at each validator without a late request of its own. Clients avoid a validator that refuses, and so found those |
| The window doubled while links were saturated | It grew by twice the leaders' delays, which an overload itself causes |
| 5 to 6.8 MB behind a window of 2.8 MB | The three reserves together added the whole peak rate: half for cancels, and a quarter of a window of about 1 s for each other |
| The target delay rose from 340 to 600 ms and more | Queues inflate the round trip, and at a low capacity the window held 2.5 targets |

## Design

One window had two jobs: to share the capacity under overload, and to carry a steady load through a faulty leader's term. The second made it large, and everybody could fill it.

- The **shared window** holds the target delay as soon as more than f authors have a late batch behind a real backlog. Every validator sees that, with or without clients. Before that it holds the tolerated delay, so it is never fully open.
- The **own window** holds the tolerated delay of the validator's own rate, plus the leaders' delays. No other author's bytes count, which removed the rule for unproven authors.
- The **overload level** closes the own window. It rises while the backlog reaches new maxima with 5% more offered than commits, or while over 5% is refused behind a queue. A saturated uplink sets it to 1.
  The time of the last refusal switched six formulas, and now switches none. A refusal for the unexecuted balance no longer counts as overload.
- Each reserve adds at most an eighth of the capacity, and the cancels lose their larger share beyond 1.5 windows.

## What failed

Single runs, in the simulator unless stated.

| Attempt | Result |
|---|---|
| The level rises whenever more is offered than commits | One stall of 500 ms without spare capacity got 239 requests refused later, because the averages outlast it |
| It rises only within a target delay of a refusal or a new maximum | On real links it oscillated between 0.1 and 0.8, with 2 MB queued in one uplink |
| Any late request narrows the shared window | A slow, nearly idle chain was left with the least window |
| The own rate comes from the commits that the validator has seen | One that missed 40% of the blocks refused 20% of its orders. It now counts what leaves its backlog |
| That rate also sets the shares and the cancels' reserve | Expired batches count as leaving: with links at a tenth of the load, 55% of the later orders expired |
| The usual load is assumed again as soon as no request is late | A timely probe reopened the window to three times the links' rate: 21% expired |
| Saturated checkers cut the throttle's limit at once | Copiers got orders refused with 10 of 12 seeds instead of 7. A longer own window while authors are throttled made that 1 |
| An author's unlisted bytes get a third of its share | On real links, a p99 of 3.9 and 4.6 s, within the spread without it |
| An overloaded validator with a request older than the tolerated delay gets the least window | On real links, 4.3, 4.7 and 6.2 s |

Not kept: 275 ms instead of 375 below the usual load. Over twelve seeds it lowered p99 by about 150 ms with slow disks and with slow signature checks, at about the same throughput. It was not tried with a starved needed voter,
whose long rounds need the larger window.

`TenTimesWhatTheSignatureChecksAllow` had a p99 of 2.0 s with seeds 3 and 12. The guess was the backlog of the first moments. A trace showed a second backlog: the first committed at once, which raised the validator's own peak rate
about fivefold, and the own windows, still partly open, admitted 2 s of work again. That peak now rises only up to half of the overload level. Of seeds 1 to 24, only 23 now exceeds the bound, with 1.9 s (`BacklogThatCommitsAtOnceDoesNotReopenTheWindow` has 3 and 12).
There the span of the commit rate has shrunk to less than a wave of commits, and the rate doubles. Shrinking it at a quarter of the speed under overload gave 0.86 to 1.46 s with 48 seeds, but with slow disks 2 of 12 seeds committed only 68 and 78% of the capacity.
Half of the speed cost about 1% there. Neither was kept, because the window already costs throughput on 100 validators.
to less than a wave of commits, and the rate doubled. Above half of the level, the span now shrinks at a quarter of the speed. Seeds 1 to 48 give 0.86 to 1.46 s (`BacklogThatCommitsAtOnceDoesNotReopenTheWindow`).

## Results

In the simulator, with seed 1 and after the first seconds:

| Limit and load | Before: committed a second; p99, ms | After |
|---|---|---|
| Execution, 200% of 40,000/s | 38,626; 403 | 38,508; 400 |
| Signatures, 1,000% | 2,807; 1,005 | 2,860; 949 |
| Disks, 300% of 20,000/s | 18,241; 906 | 19,622; 830 |
| Links, 300% of 28,000/s | 27,396; 792 | 27,395; 766 |

So the steady state of a uniform load without sessions is unchanged. A step to five times a capacity of 8,000/s on four sites changed more. Over its first 10 s and seeds 1 to 4, the longest order took 5.6 to 9.0 s and now 3.3 to 4.8,
and 5,500 to 7,330 committed a second against 7,600 to 7,896 now.

On real processes, on four cores of a busy machine, `known_overload_stalls_sessions` offers 336,000 orders:

| Build | Committed | Skipped or expired | p50 / p99, ms |
|---|---|---|---|
| Before, one run | 187,067 | 19,075 | 1,515 / 7,200 |
| With both windows and some or all of the sessions' fixes, two runs | 222,708; 176,947 | 99; 124 | 719 / 3,800; 1,314 / 4,000 |
| Also with [the gateway's budget](bugs/signature-queue-held-requests-for-seconds.md) and later changes to consensus, two runs | 251,844; 260,402 | 11; 1,177 | 721 / 3,590; 893 / 4,290 |

It requires a p99 below 3 s, and still fails. Validators then commit within 0.7 to 2 s. The rest of the tail follows moments at which all sessions of the busiest validator are declined together, and wait for their accepted requests
before they resend. A batch that is listed before its predecessor is the likely cause, which was not confirmed.

## What remains

- The first requests of a step wait until the first is late. On a network far below the usual load that is several seconds of work, unless `mempool.usual_load_bytes_per_s` says so.
- With 33 of 100 crashed and three needed voters at half a core, 1.8% of the daily load was refused. Two of six generators had 94% of that, each about one busy session's share, for the 9 s in which orders took over 1 s.
  The likely cause, not confirmed: such a validator's own window closes, its equal share of the shared window is a small part of its load, and the refusals keep its level up, although they do not shorten the rounds.
- At 140,000 orders/s offered, 100 validators committed 119,000 a second at 478 / 1,697 ms, and with the earlier window 133,000 at 703 / 4,010.
- 100 validators on one machine were not measured with this design.
- When links suddenly fall to a tenth of the load, the 0.7 s before a probe is late still take 7 s.
- On saturated links with deep buffers, consensus messages queue behind batches, and rounds take 150 to 300 ms. No window that fills the links gives 1 s there.
- A step from idle to many times the usual load is refused in part while the commit rate catches up, which quadruples the window with each commit latency.
