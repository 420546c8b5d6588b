# A trade key enlarged the owner's exit beyond its loss budget

Status: current.

## Problem

The independent, model-run money test had a trade key replace the owner's entry of $90 with one of $980,000. The entry's exit grew with it, and sold to an accomplice 5% below
the mark price. The account lost half of its equity at a constant price.

## Cause

The loss budget applied to the key that signed an order. An exit takes its quantity from later fills, but kept the owner's exemption. The same held for an owner's
trigger order for the whole position, or for more than the position, which no test had tried.

## Fix

In rules version 6, one function follows every fill. If a trade key's order filled, each reduce-only trigger order that this enlarges becomes budgeted.

Rejecting the replace would have left the second path open. Limiting the exemption to the owner's lots needs a second quantity, for which the record has no room.

## Tests and cost

`LossBudgetTest.OwnersExitIsBudgetedOnceATradeKeyEnlargesItsEntry` and `OwnersStopLossIsBudgetedOnlyIfATradeKeyEnlargesWhatItCloses`. `StolenKeyTest` searches at random, and finds the theft under version 5.
The search for profit had missed it because it removes the loss budget.

An owner's stop-loss for the whole position is budgeted once a bot's trade key has added to the position. If the budget blocks it, it is armed again.
