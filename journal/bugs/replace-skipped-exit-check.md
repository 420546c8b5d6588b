# A replaced entry fired its exit at once

Status: current.

## Problem

The independent, model-run test of reports moved a bid above its own take-profit. It bought at 1001, and sold at 992 in the next block.

## Cause

Only `place_bracket_order` compared the exits with the entry's price.

## Fix

In rules version 6, a replace that submits a new order calls the same function. A reduction at the same price is not checked.

## Tests and cost

`TriggerOrderTest.ReplaceIsRejectedIfAnExitWouldFireAtItsFill`.

To move an entry past an exit, a trader cancels it and places a new one.
