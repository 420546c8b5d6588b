# Three stalling leaders in a row

Status: open. Two fixes were tried, and each broke another promise.

## Problem

In the independent, model-run consensus test, three of ten validators inflated their round trips to 250 ms and waited for three consecutive terms. Each delayed two blocks and stalled. Nothing
committed for 6 to 7 s on loopback. The simulator had called such a wait a miss, and exited with 0. It now fails the seed.

## Attempts

Both limit what peers outside the nearest quorum add to the timers. R is the round trip to the farthest peer, and Q that to a quorum. The last column simulates the opposite case:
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

## What remains

With 33 of 100 faulty, three given terms all have faulty leaders with a probability of at most 3.6%, and colluders can wait for such a run. They are then demoted, so they can do it about 11 times
in a demotion period of 40,000 terms. With `max_round_trip_ms` at 25, a stalled term lasts about 0.5 s, and ten in a row have a probability below 0.002%.
`StrategyTest.ThreeStallingLeadersInARowExceedTheResumeTimeout` expects the failure.
