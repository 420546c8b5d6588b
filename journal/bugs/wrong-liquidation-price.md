# A position was liquidated before its `liquidation_price`

Status: current.

In the independent, model-run exchange test, the query gave $579.06 for a position that was liquidated at $600. Its linear formula left out the
minimum margin of a position, and the rounding of each lot's margin.

The query now searches for the price by bisection, with the margin function that a pass uses. That takes 30 evaluations for each position, and changes
no result of a block. `LiquidationTest.QueriedLiquidationPriceIsExactWithTheMinimumMarginAndWithout` checks it to the tick.
