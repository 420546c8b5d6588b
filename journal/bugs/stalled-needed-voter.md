# A needed voter that stalls gets orders refused

Status: a limit of the promises, which conflict in this case.

**Found by** `KnownDelayTest.NeededVoterThatStallsForOverASecondGetsOrdersRefused`, and about 5% of the `slow_machines` seeds.

**How it shows.** One of four validators is down, and another's disk blocks for 2.5 s. The other two refuse orders from 1.1 s on, although the chain continues 1.4 s later.

**Cause.** Compare two executions, as validators 0 and 1 see them. In the first, validator 3 is down and validator 2 is honest and stalled: more than f fail to vote. In the second, validator 3 is cut off and validator 2 is faulty, and sends exactly what the stalled one does.
The second is a loss of quorum with one faulty validator, for which `refusal_without_quorum` promises a refusal after 1.1 s. The two validators receive the same messages in both, so they must refuse in the first too.

| Option | Why not |
|---|---|
| Hold submissions for 5 s while a quorum of links is up | It accepts nothing more, and would serve the first execution. But the refusal in the second then takes 5 s. |
| The stalled voter announces that it waits for its disk | The faulty one can announce that too. It also leaves out a paused process, whose links close after 750 ms. |

**Bound.** A stall of under 1 s gets no order refused. A longer one costs the orders from 850 ms after its start until its end. A refused order never executes, and can be sent again.

**Test.** The test above checks both bounds. `slow_machines` and `slow_quorum` now fail for any refusal outside a second without a commit, and for more than 0.1% in all, which about 5% of their seeds exceed.
