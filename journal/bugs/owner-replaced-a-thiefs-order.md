# The owner's replacement exempted a thief's order

Status: fixed in rules version 6. Found by listing, for each path to a fill, who chooses its market, side, price and lots.

## How it showed

A stolen key cancelled the owner's bid and placed an ask under its client order id. The owner's next `replace_order` moved that ask to the bid's price, and it sold $400,000 at 5% below the mark price, outside the loss budget.

## Cause

An order counted for the key that replaced it last. A replacement names neither the market nor the side.

## Fix

An order that a trade key placed stays budgeted. One that the owner placed still counts for the key that replaced it last. A reserved byte of the order marks the second kind.

The byte first marked a key's placement, which version 5 never sets. An independent, model-run test then lost $20,038 through an order from before the activation.
Now such an order stays budgeted if it counted for a key: `OwnersReplacementExemptsOnlyItsOwnOrdersOfRulesVersion5`. That includes an owner's order that a key replaced under version 5.

## Test and cost

`LossBudgetTest.OwnersReplacementOfAnOrderThatATradeKeyPlacedStaysBudgeted`. `OrderCountsForTheKeyThatReplacedItLast` asserted the bug, and now lets the owner place the order.

To exempt a trade key's order, the owner has to cancel it and place its own.
