# Solvent hedges were liquidated, and drew on the fund

Status: current. It supersedes the waiting rule of [hedge-liquidation](../hedge-liquidation.md).

## Problem

The independent, model-run exchange test found two cases. With every account solvent at the oracle prices, the fund paid $5,428 after a rise of 31%:
a hedge below half its margin had its winning leg closed against a counterparty that could not yet pay. The regression test had left out
that price range. And while a third market fell by 95%, each step of a $1 asset was truncated to 0 ticks, so one leg of a hedge moved alone.

## Fix

In rules version 4, a hedge that is solvent at the oracle prices waits. That had been rejected, because the oracle prices or its positions can change
between its visit and the next step. A list of the waiting accounts solves both: the block that takes the step checks each of them against exactly that step,
and repeats this after any liquidation. Repeating the whole pass instead would never end while oracle prices arrive faster than a pass.
Funding waits until the list is empty.

Each market carries the fraction of a tick that a step drops over to the next.

## Tests and cost

`LiquidationTest` has the fourfold and the fortyfold price, random groups of hedges, and the $1 asset. All fail under version 3.
The checker's ledger had first excused any account with two positions and half its margin, and then any whose next step moved a position in its favour, with no floor
on its equity. It now derives the oracle prices from the accepted reports. It excuses an account only if they owe it a gain, and it is solvent at them or has half its margin, and never
for funding. It also checks that each mark price moves towards its oracle price. Excusing nobody would require the early liquidations that drew on the fund.
`test_checker_solvency.py` has the cases.

A step visits the waiting accounts once more. An account waits longer, so a second gap during the first can cost the fund more.
