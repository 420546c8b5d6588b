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

## Why no rule bounds the delay

Let one hedge be long in the victim's market and short in that of the small positions, and let both prices fall by 30%. The hedge is solvent at the oracle prices, so it must keep its equity, which may never be negative.
The first mark price can therefore lead the second by at most the hedge's margin. The second cannot pass the bankruptcy price of the small positions before all are closed, and a block closes a bounded number.
A victim that fails beyond both distances thus waits for a time proportional to their number. The marks wait too, so the delay creates no bad debt.

Three partial remedies were considered and not built. A separate step for one market is defeated by one such hedge. Giving each account a bounded turn before any gets a second helps only a victim that fails in the same step, and the small accounts can choose to fail one step earlier.
Deleveraging instead of taking small bids would let one small bid close honest positions while the book behind it is deep.

`LiquidationTest.SmallPositionsInOtherMarketsDelayLiquidationByLessThanThreeSeconds` fails under version 3. A block can deleverage four times as many accounts as before.
