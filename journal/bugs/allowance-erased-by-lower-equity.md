# A transfer, a loss or a liquidation erased the allowance

Status: current.

## Problem

The independent, model-run session test opened and closed an isolated position once a second, and 10 of 15 rounds were `rate_limited`. In the money test, a liquidation left $0.65 in a subaccount that could never act again.

## Cause

An account stored the points that were missing from its capacity, so that most requests need no valuation. The capacity follows the equity, so each fall took its size from the points. The refill since the last
request was also computed from the present equity, which is none below $1.

## Fix

In rules version 6, a fall of the capacity leaves 256 actions, and an account with fewer stores its points themselves. A debit and a liquidation first store what the account has earned.

Storing at debits alone was the first idea. It misses a fall of the price: $20 of loss erased the allowance of a margin of $50, just when its owner wanted to close. Always storing the points would need a valuation
for each account's first request in every period.

## Tests and cost

`SubaccountTest.TransfersBackAndForthTakeOnlyTheirOwnActions`, `LossLeavesTheAllowanceForAClose` and `RemainderOfALiquidationCanBeReturned`.

An account with fewer than 256 actions needs a valuation in each period, and a debit needs two. At the activation, every account has at least 256 actions once. The clients read the new form.
