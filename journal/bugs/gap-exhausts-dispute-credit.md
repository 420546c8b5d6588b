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
Then it sufficed that one had left it. Refusing two such moves in a row let a feed that stays one move behind deny the second refund.
Noise across the threshold then refunded a faulty oracle again, so the report that leaves had to have been within half that distance. `MovesThatAFaultyOracleCausesPayForNoDispute` and `FrozenOracleDeniesNoRefundForAConfirmedMove` have the two cases.

The other tests are in `DisputeTest`: `DisputeThatOpensDuringAGapLeavesItsOracleAbleToDisputeTheNextGap`, and two that fail with the first fix,
`OracleDisputesRealGapAfterASmallMoveMadeItsReportFar` and `OracleThatRepeatsTheOldPriceAfterEachMoveDisputesRealGap`.

## Every move is credited again

A further test denied the refund with an oracle frozen 1.5% from the honest reports. Following each oracle's reports separately fixed that, and the same test then denied it with honest reports that arrived in a different order.
Each time a seller took $19,000 in the next gap. To the chain, a real move beside a frozen feed looks like a faulty oracle's move between two honest reports, so every version either refunded the one or denied the other.

The condition is removed. A frozen feed is an ordinary fault and its harm is money. The other case needs honest reports that stay over half the maintenance margin apart. Its harm is a pause and a lower funding rate, and version 3 had both.
The three `FrozenOracle*` tests pass, and `MovesThatAFaultyOracleCausesPayForNoDispute` is expected to fail.

Three further rules were considered and not built:

| Rule | Why it fails |
|---|---|
| Refund only a dispute whose report pointed towards the move | The faulty oracle chooses the direction of both |
| Credit no move that returns to a recent price, or limit the refunds in an hour | Real prices return too. An honest oracle then loses its refund in a volatile market, where a gap is likeliest |
| Credit no move to the oracle whose report is the new median | In a real move beside a frozen feed, that is an honest oracle |
