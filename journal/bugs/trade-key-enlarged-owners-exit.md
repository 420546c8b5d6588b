# A trade key enlarged the owner's exit beyond its loss budget

Status: current.

## Problem

The independent, model-run money test had a trade key replace the owner's entry of $90 with one of $980,000. The entry's exit grew with it, and sold to an accomplice 5% below
the mark price. The account lost half of its equity at a constant price.

## Cause

The loss budget applied to the key that signed an order. An exit takes its quantity from later fills, but kept the owner's exemption. The same held for an owner's
trigger order for the whole position, or for more than the position, which no test had tried.

## The first fix failed

It made each trigger order that a trade key's fill enlarged budgeted as a whole, because the record has no room for a second quantity. An independent, model-run test of that fix added one lot to the owner's 500,000 and used
up the budget. The owner's stop-loss then filled nothing, also after the revocation. The project's own test asserted this behaviour.

## Fix

In rules version 6, a second table gives each of the owner's reduce-only trigger orders its *exempt lots*. They start as the position before a trade key's first fill, and then follow only the owner's fills. The order fires for them
first, and for the other lots in a second, budgeted firing of the same block.

| Option | Verdict |
|---|---|
| Reject the replace | It leaves the trigger order for the whole position open |
| Count the lots that the key added | The key sells the owner's lots and buys them back, and all count as its own |
| Limit only the orders that a fill enlarges | Three stop-losses, each for the owner's quantity, would close three times that outside the budget |
| One order that is exempt in part | The record of a resting order has one flag |

## The second fix was incomplete

It subtracted every close of the owner from the exempt lots. An independent, model-run test doubled a position of $30,000 with a trade key and used up the budget. The owner revoked the key and sold the added lots, which
left 0 exempt lots, and its stop-loss filled nothing. Now only the fills of fired orders are subtracted, and other closes only limit the exempt lots to the position. A fired order can rest and fill later, so its
record has the flag `is_fired`, in a reserved byte. The exempt lots still cannot exceed the earlier position plus the owner's own increases.

## Tests and cost

`LossBudgetTest.OwnersExitIsBudgetedOnceATradeKeyEnlargesItsEntry`, `NoTradeOfATradeKeyPutsTheOwnersLotsUnderTheBudget` `OwnerKeepsItsExemptLotsAfterSellingATradeKeysLots`, `FillOfARestingStopLimitUsesTheExemptionOfOtherStopLosses` and the four `OwnersStop...` tests. `StolenKeyTest` searches at random, and finds the theft under version 5.
The search for profit had missed it because it removes the loss budget.

The table takes 8 bytes for each slot, and each fill of an account with trigger orders visits those of its market once more.

Only one order can rest under a client order id, which caused [a further bug](split-stop-limit-drops-lots.md).
