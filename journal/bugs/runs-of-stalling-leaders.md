# Three stalling leaders in a row

Status: open. Four fixes were tried. Two broke another promise, and two slowed the recovery from ordinary faults.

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

## A recovery timer whose terms demote nobody

Commit 59320a7 has the fourth attempt and its tests. It was [reverted](#why-it-was-reverted).

The shorter timers failed because one timer both ended a term and demoted its leader. The recovery timer only ends it. It runs for 2 s after a view change, and only if the farthest
peer is far beyond the measured rounds, so a plain LAN and a network of evenly spread sites behave as before.

| Stalling leaders in a row | Validators | Longest time without an order commit, with proposals 530 ms late | 140 ms late, within the recovery timer |
|---|---|---|---|
| 3, real processes, three runs | 10 | 2.3 s; before, 5.9 to 7.0 s | |
| 3, simulated, one seed each | 10 | 2.9 s | 2.3 s |
| 3 | 100 | 2.8 s | |
| 4 | 16 | 3.2 s | 2.7 s |
| 4 | 100 | | 2.6 s |
| 5 | 22 | 3.4 s | 3.1 s |
| 6 | 31 | 3.7 s | 3.4 s |

Seeds 910100 and 3006200, which exceeded 5 s, pass. In the independent, model-run censorship test, ten stalling validators of 31 delay an order by at most 3.2 s instead of 5.2 s.

| Simpler variant | Why not |
|---|---|
| No exemption | It demotes an honest leader in 9 of the 20 runs of the test below. |
| Always demote only the first leader of a run | That was the recovery leader's cost. |
| The next proposer decides the exemption | A faulty one would exempt its accomplices on every network. Not built. |
| The votes take the exemption from the proposal's TC | A relay could substitute another TC of that term, and split an honest leader's votes. Not built. |
| A number of short terms instead of 2 s | Nearby liars could end each honest term just before its commit, so one stall would exceed 5 s. Not built. |

Tests: `StrategyTest.OrdersCommitAmongThreeStallingLeadersInARow`, `StrategyTest.TheRecoveryTimerDemotesNoHonestLeaderThatNeedsDistantVotes` and `ExemptionTest`.

### Cost

Timeouts and suspicions have one more field each. Stored certificates keep their encoding and digest, because the mask uses the upper 16 bits of a height.

In the opposite case, liars can now waste the 2 s, at the price of one demotion each time. Here they vote until one of them has stalled, and then change their strategy. Each row has 30 seeds, and none demotes an honest leader.

| Then the two liars | Longest gap, median: before | After | Seeds over 5 s: before | After |
|---|---|---|---|---|
| Go silent, as in an ordinary fault | 2.5 s | 2.5 s | 3 | 3 |
| Withhold proposals | 2.2 s | 1.6 s | 0 | 0 |
| Withhold votes and batches | 1.9 s | 1.7 s | 0 | 0 |
| Withhold votes and QCs, and send false timeouts | 1.9 s | 1.7 s | 0 | 0 |
| Withhold votes and proposals | 2.2 s | 4.1 s | 2 | 3 |
| Withhold votes, and delay proposals and QCs | 2.2 s | 3.9 s | 2 | 4 |

### Why it was reverted

An independent, model-run test on real processes used a quorum that is normally nearby and suddenly needs distant validators.

| Fault | Without the recovery timer (46010b8) | With it |
|---|---|---|
| Nearby liars stall or withhold votes: runs with over 5 s without a commit | None | 4 of 9 |
| A nearby validator's fsync stalls: time without a commit | 2.2 s | 4.1 s |

`find_early_expiry_time` kept the round time from before the fault for 2 s, so it ended one honest leader's term after another. Its allowance also omitted the transfer time.
The last two rows under "Cost" had shown this, and I had misjudged it as an attack only. The timer thus moved the violation of the 5 s bound to another case, and slowed the recovery from an ordinary fault.
It also broke the documented rule that an honest leader is timed out only by timers that allow for withheld votes.

Two remedies were not built, for lack of time: ending the period once a QC needs a distant vote, and a backoff after each early expiry. Both need a test against colluders. A faulty leader chooses the votes of its QC, so it could end
the period. Each stalling leader causes an early expiry, so a run of them would lengthen its own timer.

## What remains

With 33 of 100 faulty, three given terms all have faulty leaders with a probability of at most 3.6%, and colluders can wait for such a run. They are then demoted, so they can do it about 11 times
in a demotion period of 40,000 terms. With `max_round_trip_ms` at 25, a stalled term lasts about 0.5 s, and ten in a row have a probability below 0.002%.
Random runs meet it too, all with round trips of 200 ms: about one mixed seed in 1,000 with ten validators. In one, a leader had the first and the third of three failed terms. In others, two faulty leaders sufficed,
because restarted validators that the quorum needed were still abstaining.
`StrategyTest.ThreeStallingLeadersInARowExceedTheResumeTimeout` expects the failure.

If every honest quorum has long round trips, an honest leader needs the long timer, and a faulty one can use it. At 200 ms, a commit takes three round trips and a view change one. A faulty leader that behaves until its third QC is due
thus costs 0.8 s under any timer, and six of them exceed 5 s. The view timer also allows for withheld batches, so three do, or two while restarted validators abstain (seed 3005800). Seed 2600100 with 31 validators and those round trips still fails too.

## Why no timer or schedule closes it

A deterministic protocol needs f + 1 rounds in the worst case, and here each takes at least a round trip: 34 times 200 ms is 6.8 s. A secret, random schedule would leave a probability of 3^−k for k faulty leaders in a row, which at a term a second
still happens about daily for k = 10. So 5 s cannot be guaranteed on such a network, and a shorter timer only changes how many faulty leaders it takes.

What holds is a bound for each of them. With a round trip Q to a quorum and R to the leader, a term that commits nothing lasts at most three allowances of R + Q + 40 ms, a reserve of R + Q + 200 ms, and 2 Q for its QCs and the view change.
With Q = 150 ms and R inflated to 250 ms, that is 2.2 s. `StallingRunTest.EachFaultyLeaderInARowCostsAtMostOneTerm` measures gaps of 1.2, 3.3 and 5.4 s for one, two and three leaders.

One more option was considered and not built: charging the reserve for a proposal that uses the allowance's time for a fetch. It would shorten this test's terms by about 0.4 s, but a liar that delays a batch instead keeps all of it.
