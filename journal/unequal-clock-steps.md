# A clock correction that split the validators

Status: current.

An independent, model-run test of the [fix for restarts](clock-steps-and-restarts.md) found three cases with four honest validators.

| Symptom | Cause | State |
|---|---|---|
| Two clocks were corrected by 7.5 s and two by 8.5 s. Nothing committed until `consensus.clock_step_timeout_s` ended. | Only steps of over 8 s are ignored, and neither pair was a quorum. | Fixed, except as below |
| Two clocks were corrected 25 s before the others. Nothing committed between the two pairs' timeouts. | Each validator had its own deadline. | Fixed, except as below |
| All clocks stepped by 240 s, two validators restarted while a third was paused, and the step was undone. Orders expired, because the chain's time stayed ahead. | A validator with fewer than f reports votes by its system clock if the step is shorter than the timeout. | Open |

## Fix

A validator that ignores no step, and whose clock a QC has confirmed since its start, answers reports with an acceptance report. More than f of those that agree with a validator's
system clock end its timeout. One of them is honest, so either a step to that time has lasted for the timeout, or the time is within the threshold of a certified one. A validator that
started after the step sends none, so restarts cannot make a wrong step permanent. If all validators have been running, either more than f accept the step and the rest follow, or those that ignore it are a quorum.

It costs one small broadcast every 500 ms from each validator while any peer reports a step. With the help of f faulty validators, a step can be followed that exceeds the threshold by `max_clock_skew_ms`.

Tests: `ClockTest.OrdersCommitAfterStepsOnBothSidesOfTheThreshold` and `ClockTest.OrdersCommitOnceTheStepTimeoutOfMoreThanFValidatorsHasEnded`.
With real processes, the first row passed 12 of 13 runs and the second 6 of 7. Both failures were temporary stalls at about the same moment on an overloaded machine. Block time had followed the step by their end; their cause is unconfirmed.

## Open cases

If at most f validators accept a step, and the quorum needs them because others are down, commits still wait for the timeout. Trusting fewer reports would let the faulty validators alone make a wrong step permanent.
A validator that has seen no proposal certified between its start and the step counts as down here. That failed 1 of 300 and 1 of 150 simulated seeds of the first two rows, with a step 0.3 s after the start.
Expected failure: `ClockTest.StepsOnBothSidesOfTheThresholdExceedTheResumeTimeoutIfAValidatorIsDown`.

In the third row, the three running validators have the same inputs as after a correction of slow clocks with one crashed validator. They must then commit within 5 s, and orders commit only if block time follows the
correction. No rule satisfies both cases; a lower limit on the step only exchanges one failure for the other.
Expected failure: `ClockTest.ASmallUndoneStepThatOnlyOneRunningValidatorHasSeenLeavesBlockTimeAhead`.
