# A confirmed gap used up an honest oracle's dispute credit

Status: current.

The independent, model-run retest of the exchange found it, with three honest oracles. One repeated $1,000 between the others' reports of $900.
The move opened a dispute for it, which lasted until the next reports 5 s later. Its disputed price was the new one, so nothing refunded it.
That oracle's report of the next gap paused nothing, and a seller took $18,000 from a stale bid. Version 3 opens no such dispute, but version 4 must:
it looks the same as [a retracted confirmation](unanswered-reports.md).

The first fix made a dispute free if the price moved by over half the maintenance margin in the block that opened it. That missed a move in several small steps,
and an oracle that repeats the old price one block after the move. Making every such dispute free would let a faulty oracle that reports just inside the margin pause the market with every tick.

But an honest report becomes far only after the price has moved by over half the margin in total. So each oracle now has a reference price, and each move of that size from it pays for
one dispute: the last one if that is still charged, or else the next one. A faulty oracle still gets one more dispute for each such move, and can save up only one. The state does not grow.

Another independent, model-run retest kept a market disputed for 39 of 40 s, with constant honest reports 3% apart: the faulty oracle moved the median between them, and each move refunded its dispute.
A move within the margin then counted only once every other current report had left the reference price. The next retest showed that one frozen feed thus denied an honest oracle its refund.
Now it suffices that one has left it. Refusing two such moves in a row let a feed that stays one move behind deny the second refund.
Noise across the threshold then refunded a faulty oracle again, so the report that leaves must have been within half that distance. `MovesThatAFaultyOracleCausesPayForNoDispute` and `FrozenOracleDeniesNoRefundForAConfirmedMove` have the two cases.

The other tests are in `DisputeTest`: `DisputeThatOpensDuringAGapLeavesItsOracleAbleToDisputeTheNextGap`, and two that fail with the first fix,
`OracleDisputesRealGapAfterASmallMoveMadeItsReportFar` and `OracleThatRepeatsTheOldPriceAfterEachMoveDisputesRealGap`.

A faulty oracle still gets repeated refunds if a second report keeps leaving the reference price. The rule cannot distinguish that from a real move beside a frozen feed.
`SwingsOfOneHonestReportPayForNoDisputeOfAFaultyOracle` and `MovesThatTwoOfFiveOraclesCausePayForNoDispute` are expected to fail.

## A frozen oracle at an offset

An independent, model-run test showed that counting the reports near the disputed price lets a faulty oracle deny the refund: frozen 1.5% from the honest reports, it became the median, and the honest oracle that later moved had never been near.
A seller then took $19,000 in the next gap. The rule now follows each oracle separately, so no report can hide another's move. `DisputeTest.FrozenOracleAtAnOffsetDeniesNoRefund` shows it. The state's size is unchanged.
