# Three stalling leaders in a row

Status: open. Three fixes were tried. Two broke another promise, and one slowed the recovery from ordinary faults.

## Problem

In the independent, model-run consensus test, three of ten validators inflated their round trips to 250 ms and waited for three consecutive terms. Each delayed two blocks and stalled. Nothing
committed for 6 to 7 s on loopback. The simulator had called such a wait a miss, and exited with 0. It now fails the seed.

## Shorter timers

Two attempts limit what peers outside the nearest quorum add to the timers. R is the round trip to the farthest peer, and Q that to a quorum. The last column simulates the opposite case:
seven validators, of which two honest ones are 240 ms away, while two nearby faulty ones withhold votes and batches (eight strategies, ten seeds each).

| Timers follow | Longest time without a commit | Runs that demote an honest leader |
|---|---|---|
| R (kept) | 6.4 s | 3 of 80 |
| At most R / 2 + 2 Q | 2.6 s; about 4 s by the formula if the liars adapt their delay, and over 5 s with four of them | 52 of 80 |
| At most 3 Q + 25 ms | 0.9 s | 77 of 80 |

A nearby validator sees the same in both cases: a distant minority, and a leader whose rounds need it. The first attempt only makes the adversary wait for a longer run, and every demotion of an honest
leader frees a faulty one.

Broadcasting late votes, with a separate deadline for the proposal, was analyzed but not built. It stops this test's strategy. A leader that appears distant, and whose block only some
honest validators accept, still uses the whole timer.

## A recovery leader

Commit 56d89bf has the third attempt, and the next commit removes it. After two terms without a commit, one designated validator led. It kept that role until it failed,
and the role was part of the certified demotions. Colluders could then no longer wait for a run: they had to hold the role, and lost it by stalling.

| Simulated | Kept schedule | Recovery leader |
|---|---|---|
| Three stalling colluders of ten: seeds of 32 with over 5 s without a commit | 31 | 0; at most 4.7 s, with colluders that stall every term after finding two in a row |
| Ten of 31 validators go silent on four sites: p99 from 20 to 40 s later, median of ten seeds | 1.3 s | 1.9 s |
| The same: seeds whose p99 in the first 20 s exceeds 5 s, and their refused orders | 1; 2 orders | 2; 26 orders |
| Five of 16 crash: view changes, one seed | At most 2 | 5 |
| Failures among 998 mixed seeds with ten validators | 1 | 1 |

The cost is inherent. If a leader depends on whether the latest terms succeeded, a faulty leader can hide its last QC, so that two honest validators lead one height and both fail. Either one of them is demoted, or
only the first leader of a run is. I chose the latter, so silent leaders stayed in the schedule for longer. That trades an ordinary fault for an attack.

Starting the recovery one term later would keep most demotions, but by the timer's formula leaves 4.8 s on loopback, and over 5 s after large blocks. Skipping the next turn of a leader whose demotion is not yet certified has the same ambiguity. Neither was built.

## What remains

With 33 of 100 faulty, three given terms all have faulty leaders with a probability of at most 3.6%, and colluders can wait for such a run. They are then demoted, so they can do it about 11 times
in a demotion period of 40,000 terms. With `max_round_trip_ms` at 25, a stalled term lasts about 0.5 s, and ten in a row have a probability below 0.002%.
Random runs meet it too, all with round trips of 200 ms: about one mixed seed in 1,000 with ten validators. In one, a leader had the first and the third of three failed terms. In others, two faulty leaders sufficed,
because restarted validators that the quorum needed were still abstaining.
`StrategyTest.ThreeStallingLeadersInARowExceedTheResumeTimeout` expects the failure.
