# A resting split stop-limit drops a trade key's lots

Status: open, in rules version 6.

## Problem

An independent, model-run test gave an owner $100 of a position and its honest trade key $50,000, with a full default loss budget. The owner's stop-limit for the whole position, 3% below its trigger price, fired
into an empty book. Only the $100 rested. After their fill, $50,000 stayed open with no order and no trigger order. Version 5 rests all lots.

## Cause

If the budget cannot cover all lots at the limit price, `fire_order` places only the [exempt lots](trade-key-enlarged-owners-exit.md). Their resting order inherits the client order id, which only one order or trigger
order can hold, so the trigger order is not placed again for the other lots.

## Design to try

Rest all lots as one order, and store its exempt lots in a table by order slot, as for trigger orders. A fill uses the exempt lots first and charges the budget for the others. That also keeps the owner's lots exempt
where the remainder now rests as one budgeted order. It changes the fill check, the prediction of a fill-or-kill order, the replace and both reference models. A maker that exceeds the budget is cancelled today, so
its remainder must become a trigger order again.

## Test

`LossBudgetTest.OwnersRestingStopLimitKeepsAnOrderForATradeKeysLots` is an expected failure.
