# A confirmed gap used up an honest oracle's dispute credit

Status: fixed for moves of over half the maintenance margin. Open for smaller ones, where rules version 4 is worse than version 3.

The independent, model-run retest of the exchange found it, with three honest oracles. One repeated $1,000 between the others' reports of $900.
The move opened a dispute for it, which lasted until the next reports 5 s later. Its disputed price was the new one, so nothing refunded it.
That oracle's report of the next gap paused nothing, and a seller took $18,000 from a stale bid. Version 3 opens no such dispute, but version 4 must:
it looks the same as [a retracted confirmation](unanswered-reports.md).

A dispute now costs nothing if the price moves by over half the maintenance margin in the block that opens it. That includes a far report in the
block of the move, which version 3 refunded too. Opening a dispute already discards the refund of the one before, and a free one has nothing to refund.
So each such move still gives a faulty oracle at most one more dispute. The state does not grow.

The test is `DisputeTest.DisputeThatOpensDuringAGapLeavesItsOracleAbleToDisputeTheNextGap`.

A smaller move can also make a report far, if that report was already over half the margin from the price. That dispute is still charged. If it were free,
a faulty oracle that reports just inside the margin could pause the market with every tick. If it did not open, a confirmation could be retracted in two steps.
`DisputeTest.OracleDisputesRealGapAfterASmallMoveMadeItsReportFar` is an expected failure.
