# A clock correction that split the validators

Status: current.

An independent, model-run test of the [fix for restarts](clock-steps-and-restarts.md) found three cases with four honest validators.

| Symptom | Cause | State |
|---|---|---|
| Two clocks were corrected by 7.5 s and two by 8.5 s. Nothing committed until `consensus.clock_step_timeout_s` ended. | Only steps of over 8 s are ignored, and neither pair was a quorum. | Fixed, except as below |
| Two clocks were corrected 25 s before the others. Nothing committed between the two pairs' timeouts. | Each validator had its own deadline. | Fixed, except as below |
| All clocks stepped by 240 s, two validators restarted while a third was paused, and the step was undone. Orders expired, because the chain's time stayed ahead. | A validator with fewer than f reports voted by its system clock if the step was shorter than the timeout. | Fixed |

## Fix

A validator that ignores no step, and whose clock a QC has confirmed since its start, answers reports with an acceptance report. More than f of those that agree with a validator's
system clock end its timeout. One of them is honest, so either a step to that time has lasted for the timeout, or the time is within the threshold of a certified one. A validator that
started after the step sends none, so restarts cannot make a wrong step permanent. If all validators have been running, either more than f accept the step and the rest follow, or those that ignore it are a quorum.

It costs one small broadcast every 500 ms from each validator while any peer reports a step. With the help of f faulty validators, a step can be followed that exceeds the threshold by `max_clock_skew_ms`.

Tests: `ClockTest.OrdersCommitAfterStepsOnBothSidesOfTheThreshold` and `ClockTest.OrdersCommitOnceTheStepTimeoutOfMoreThanFValidatorsHasEnded`.
With real processes, the first row passed 12 of 13 runs and the second 6 of 7. Both failures were temporary stalls at about the same moment on an overloaded machine. Block time had followed the step by their end; their cause is unconfirmed.

## When the quorum needs the reporters

That fix left the third row, and halts of up to 300 s while a validator was down: after steps on both sides of the threshold, and after a large step that only one running validator had seen.
I had concluded that no rule satisfies both an undone step and a correction, because orders commit only if block time follows the correction. That was wrong. A request executes while block time is behind by less than
`max_request_lifetime_ms` minus its lifetime. Only the simulator's orders, which used the longest lifetime, could not.

Disconnected validators now count among the f: if the connected validators exceed a quorum by s, more than s reports of either kind suffice. With all connected, s is f, as before.
A restarted validator does not keep or pass on the time of so few reports, so it ends when another validator connects. The vote by the system clock is removed.
A validator that has processed no QC yet counts as restarted. Other seeds of these tests meet that case, because their step comes 15 ms after the first block. Confirming a clock by commits too changed none of them.

| Rejected | Why |
|---|---|
| Trust one report after several terms without a commit | After a restart of all validators with a long replay, one liar would hold block time back and stop orders for 300 s. |
| Always let the earlier time win (built first) | A validator cannot go back behind a time that a QC has confirmed. A hypervisor's pause of one validator, while a second was down and a third restarted, halted the chain for 300 s. |
| Store the confirmed reading on disk | It survives no reboot and no replaced disk, so the reports would still be needed. |

Tests: the `ClockTest` cases with `OnlyOneRunningValidator` or `IfAValidatorIsDown` in their names, and `tests/process/test_clock_steps.py` on real processes.

Cost: while the quorum needs faulty validators, and no honest voter has seen a block certified with its own time since its start, they can hold block time back for up to the timeout. They can also make honest validators follow a wrong step of at most the timeout. They could already halt the chain then.
A lasting correction of 12 to 300 s in the third row's situation now refuses orders until the timeout, as it does when no validator restarts.

## A lasting correction of 12 to 40 s: a rejected fix

**Found by** checking why the known issue began at 12 s, although a block executes an order from a clock that is up to 57 s ahead.

**Cause.** Each gateway took blocks that were over 12 s old for an error of its own clock, and refused every request, so that its clients would fail over. After a correction of all clocks, all did.

**Attempt.** Consensus tells the gateway when a quorum reports a step. The limit is then 40 s, which leaves the 20 s of the clients' cancels, and covers a mix-up of UTC with GPS time or TAI. A validator whose clock steps alone still reports `clock_skew`.
So does a follower, which hears no reports.

**Test.** A process test sent deposits throughout a correction of all clocks by 37 s. It failed without the change, and was dropped with it.

**Cost.** Until the timeout, a delayed request can execute up to 40 s after its expiry by the corrected clocks. If the step is wrong, the validators stay ready while they refuse the short-lived requests of clients with correct clocks.

**Rejected** in a code review, before its testing was complete. Expiry is judged by block time, so after a correction of 37 s, an accepted order with a lifetime of 3 s stays executable for 40 s. A faulty validator or a short partition could execute it
that late, although an order must execute within 3 s or never. A refusal costs only time. The attempt also counted reports of a step without comparing their sizes.

## Open cases

Each has an expected failure in `ClockTest`. The proofs compare two runs in which the deciding validators have the same inputs.

**A lasting correction of over 12 s refuses orders until the timeout** (`OrdersExceedTheResumeTimeoutAfterALargeCorrectionOfAllClocks`). Until then, the run equals one in which the step is undone just before the timeout. That one
must leave block time intact, and block time never goes back, so neither may follow the step. A block executes only expiries within `max_request_lifetime_ms` of its time, which bounds the replay filter and the proofs of expiry. So no rule commits
orders beyond a step of 57 s, or default cancels beyond 40 s. Between the two, a client could place orders that it cannot cancel. Below 40 s it is a trade-off, described above. From 8 s on, followers refuse queries.

**More than f validators restart together during a step, while faulty ones stay connected and do not vote** (`AStepThatOnlyOneHonestValidatorHasSeenExceedsTheResumeTimeoutIfAConnectedOneIsSilent`). Of four, A and B have restarted, C reports
an earlier time, and D is silent. If C is honest, only blocks with C's time both commit and survive an undone step. If C lies and D is merely slow, A and B see the same, and following C lets one liar hold block time back, so that orders stop or execute after their expiry.
That is the first rule under "Rejected" above. A clock reading on disk would separate the runs after a restart of the process, but not after a reboot or with a new disk. It was not built.

**An undone step of at most 8 s leaves block time ahead** (`AnUndoneStepBelowTheThresholdLeavesBlockTimeAhead`). Up to 2 s is the permitted skew, by which any leader can advance block time.
From 2 to 8 s it is a trade, not a proof. An undone step expires 3 s orders once, for at most 5 s. Ignoring it would instead extend every order's lifetime by the step for 300 s after each lasting correction of that size, which is the
commoner fault, and would extend the previous case to those steps.

### Their bounds

The expected failures accept any worsening, so `ClockTest` also asserts these. The timeout is `consensus.clock_step_timeout_s`.

| Case | Bound | Test |
|---|---|---|
| A lasting correction | Blocks commit throughout, and orders within 5 s of the timeout | `BlocksContinueAfterALargeCorrectionOfAllClocksAndOrdersCommitAtItsTimeout` |
| Restarts during a step | Orders commit within 5 s of the timeout, or of the step's undoing | `AHaltAfterRestartsDuringAStepEndsAtItsTimeoutOrWhenItIsUndone` |
| An undone small step | Orders commit again after the step minus their lifetime, plus 1 ms for each block meanwhile: 5.5 s at most | `AnUndoneStepBelowTheThresholdExpiresOrdersOnlyForItsExcessOverTheirLifetime` |

A second look at all three rejected these, without building them:

| Rule | Why not |
|---|---|
| Ignore a step only for as long as its size | It has the least worst-case outage, twice the step. But a step of 20 s that is undone after a minute would move the chain's time, and a correction of 20 s would still exceed 5 s. |
| Ignore a step of 2 to 8 s for a few seconds | It passes the tests' undoing after 1 or 3 s, and no later one. Each lasting correction would make state proofs too old meanwhile, and restarts in that time would halt the chain. |
| The one validator that sees the step gives way once the chain halts | A paused validator looks like a silent one, so an undone step would move the chain's time although no quorum has restarted. |
| Store the offset between the system clock and `CLOCK_BOOTTIME`, with the boot id | It helps only restarts without a reboot. It also takes away the operators' remedy for a lasting correction, which is to restart a quorum. |
