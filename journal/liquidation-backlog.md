# Small positions delayed liquidations in another market

Status: current.

## Problem

In a case from the independent, model-run test of release 0.1.0, 798,000 positions of $20 delayed four liquidations in another market by 11 s. Its
limit had been 3 s. A rise of 7% closes 350,000 of those positions, and no mark price moves before the pass ends. Each closing took about 600
units of budget: 256 for two events, and the rest to visit the account's 399 positions again.

## Options

| Option | Verdict |
|---|---|
| Liquidate large accounts first | The victims fail in the third step, which waits for the second pass |
| Step the markets that no failing account holds | Accounts would lack their maintenance margin between passes, hedges would lose the common fraction, and one more position in each account defeats it |
| Make a closing cheaper | Chosen |

## Fix

An account's positions are read once for all its liquidations in a row, so rules version 4 charges a 16th of a visit for each. The cost of an event
was measured for fills on the book. A deleverage fill now takes 48 units and `account_liquidated` 16.

The independent, model-run retest gave each position two reduce-only orders, and the delay returned to 14.6 s. A liquidated account's orders now
take the cancel budget instead.

The case now takes 1.9 to 2.3 s, but this kind of bug stays open. The delay is proportional to the backlog: 0.5 s for each 100,000 deleveraged positions,
and 0.8 s for each 100,000 fills on the book, which need $100,000 of small bids. `tests/process/test_exchange_limits.py` has the expected failure.

`LiquidationTest.SmallPositionsInOtherMarketsDelayLiquidationByLessThanThreeSeconds` fails under version 3. A block can deleverage four times as many accounts as before.
