# A follower presented an old state as current

**Found by** the independent, model-run gateway test. A new follower whose upstream was itself catching up reported ready at height 0, answered
`not_found` for a committed order, and refused the account's orders as `unknown_account`.

**Cause.** The follower ended its start-up on one upstream's latest certificate. Height 0 never counted as stale, and queries ignored the state's age.

**Fix.** A follower's state is current only if its certified block time is recent by the follower's clock. A flag with which an upstream says that it is syncing
was rejected: an isolated or faulty upstream would not set it.

The independent, model-run review then found the same wrong `not_found` on a partitioned validator. No node now denies an order or an account while it lacks a quorum,
sees no commits, or is 250 ms behind. Its other answers are covered in [isolated-validator-state.md](isolated-validator-state.md).

The first limit on the block's age was 6 s, so a follower whose upstreams delivered every block 3 to 6 s late still answered. It is now 3 s plus four times the recent spacing of blocks, which is
the age of a block at the next commit. A plain 3 s was rejected: an idle chain's block is up to 1 s old, which left nothing for a tolerated skew of 2 s.

The follower's clock error moves the limit by the same amount. That cannot be avoided: with only late upstreams, a lag of 4 s on a clock that is 2 s slow gives the same inputs as no lag on one that is 2 s fast.

**Tests.** `LaggingFollowerTest` and `LaggingNodeTest.DeniesNoOrderOrAccountWhileItIsCutOff`.

**Cost.** A follower cannot tell a halted chain from stale upstreams, so 3 s into a halt it refuses queries of the current state, as it does if its clock is over 3 s fast. It still serves history and streams with a cursor.

**Regressions.** The independent, model-run review found that the spacing was never assigned, so a follower whose clock was 1.95 s fast refused half of its queries (`DoesNotCountTheTimeOfACommitAsLag`).
At a round trip of 250 ms that clock still gets 1 query of 529 refused, and 13% on saturated cores, because skew and lag add up to over 3 s (the expected failure `AnswersWhileItsLagAndItsClockSkewAreEachTolerated`). After a correction of all clocks by 10 s, which consensus ignores for 300 s, every follower refused for that long.
It now omits such a step once blocks have done so for 3 s (`CommitClockTest.OmitsAStep*`).

No limit on the age fixes that sum: a lag of 1.5 s on a clock 1.95 s fast gives the same inputs as a lag of 3.45 s on a correct clock, which must be refused.
A validator with a clock 1.9 s fast likewise refuses 3% of its queries at a round trip of 240 ms with 2% loss, in the pauses that retransmissions and link resets cause
(the expected failure `LaggingValidatorTest.AnswersWhileALateCertificateAndItsClockSkewAreEachTolerated`). With a correct clock it refuses none. Giving validators the follower's
allowance for the spacing was tried and dropped: 22 and 21 of 831 queries were refused, against 24 without it. Using only the time since the last commit was rejected, because that commit can
have arrived late. Measuring the clock's error against a quorum's heartbeats would serve validators, and was not built.

**A failed attempt** (commits 64e5298 and 018f486) took the lowest offset between the clock and any commit's time for the clock's lead, and subtracted it. That ended the refusals, but lag that exists from a node's start
looks the same. In an independent, model-run test, a follower with a correct clock at a round trip of 600 ms then served a state that was 3.3 s old, against under 3 s before. A wrong answer is worse than a refusal, so it was reverted.
