# A liquidation left opening trigger orders armed

Status: current.

## Problem

A reading of the rule suggested it, and `TriggerOrderTest.LiquidationCancelsOnlyTheOrdersThatCouldOpenAPosition` confirmed it. The guide says that a liquidation cancels the account's orders, but a trigger order could reopen the position.

## Cause

A liquidation marked the orders without the step that every other bulk cancel takes first.

## Fix

In rules version 6 it takes that step, with the reason `liquidation`.

## Tests and cost

That test.

Up to 128 more events, once for each account. The cancel budget pays for them while it lasts.
