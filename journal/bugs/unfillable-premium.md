# An order that could not fill set the funding rate

Status: current.

In the independent, model-run exchange test, an account with $20 left kept a bid of $10,050 above the oracle price, and a long paid $5,000. The
sample summed whole levels, and an account can trade away the margin of its resting orders.

In rules version 4 the sample visits orders, and counts those that their account could fill completely, together with its better ones. Checking only
the lots that the impact notional needs came first. It was dropped, because a taker of the whole order would then get nothing. Cancelling the
orders of every account that lacks its order margin would have removed honest quotes after small losses.

A sample visits at most 2,000 orders, and only while a book is beyond its oracle price. That many unfillable orders can hide a premium until
the first taker removes them.

`PriceRulesTest.BidThatItsAccountCannotAffordSetsNoFunding` fails under version 3. So does the search for profit, which now tries a taker on a
fork whenever a premium appears.
