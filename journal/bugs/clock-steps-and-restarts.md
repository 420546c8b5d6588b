# Validators that disagreed on block time

Status: current.

The independent, model-run cluster and operator tests found three faults.

| Symptom | Cause | Fix |
|---|---|---|
| After a 10 s correction of all clocks and two restarts among four validators, nothing committed for 295 s. | Restarted validators followed the [step](../clock-steps.md), and the others ignored it. | Those that ignore a step report their time. A restarted validator adopts it from more than f reports, and then reports it too. |
| With a skew of 1.9 s and round trips of 240 ms, commits stalled for up to 23 s. | A proposal's transit time counted as skew. | A block may be older by one round. |
| A validator whose clock was 5 s fast cast almost no vote, but reported `voting`. | The flag showed only the start-up rule. | It is false while most recently certified blocks got no vote because of their time. |

Voting for any block that agrees with the system clock would have been simpler. But one restarted or faulty leader would then make a wrong step of all clocks permanent.

The first version did not pass adopted reports on, and let a validator vote by its system clock whenever it heard fewer than f reports. A second independent, model-run test then made a wrong
step of an hour permanent with two restarts and one pause. A [later rule](unequal-clock-steps.md#when-the-quorum-needs-the-reporters) replaced that fallback.

`ClockTest` covers each case. A faulty leader can now backdate a block by one more round.
