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

Two partial remedies were considered and not built. Giving each account a bounded turn before any gets a second helps only a victim that fails in the same step, and the small accounts can choose to fail one step earlier.
Deleveraging instead of taking small bids would let one small bid close honest positions while the book behind it is deep.

`LiquidationTest.SmallPositionsInOtherMarketsDelayLiquidationByLessThanThreeSeconds` fails under version 3. A block can deleverage four times as many accounts as before.

## Two more rules that failed

The commit "exchange: prototype two rules against liquidation backlogs" has both, and the test behind this table. The next commit removes them.

- *Separate steps:* during a pass, the markets that no failing account holds take their own steps.
- *Full budget:* each block gets the budget of 250 ms, however short it is.

At a 100th of the default budget, a long in the second market is liquidated against 14,000 bids of $10. The victim has $100,000 in the first. A hedge with $20,150 of equity is long in the first and short in the second.
Blocks take 10 ms and both prices fall by 9%, unless the row differs. The delays are in block time.

| The victim fails | Current rules | Separate steps | Full budget |
|---|---|---|---|
| In the step of the backlog | 5.5 s | 5.5 s | 0.25 s |
| The same, with blocks of 250 ms | 6.3 s | 6.5 s | 6.3 s |
| In a later step | 7.0 s | 0.02 s | 0.32 s |
| The same, and the other long has $20 in the victim's market | 7.0 s | 5.5 s | 0.32 s |
| In a later step of a 30% fall | 7.4 s | 0.02 s, and **the hedge loses all its equity** | 0.33 s |

Separate steps take a solvent account's money, and a position of $20 defeats them.

The full budget moves the wait to all other requests. These are three alternating runs of the original case, with four validators on four cores of a shared machine, over loopback.
The delay starts at the receipt of the last oracle report, so it omits the execution of that block.

| | Current rules | Full budget |
|---|---|---|
| The liquidations' delay | 1.9 s in each run, or 69 to 81 blocks | 0.2 to 0.4 s, or 3 blocks |
| The same, while a client repeats a cancel-all | 2.7, 1.9 and 2.0 s | 0.5, 0.3 and 0.3 s |
| That client's highest latency | 714, 106 and 149 ms | 1,923, 724 and 619 ms |

It is the only rule so far that meets the case's 12 blocks, but only because the blocks get longer. A trader could then use small positions to delay everybody's cancels and the oracles' reports, and a block's work
would no longer be proportional to its time. A late liquidation creates no bad debt, so it is the smaller harm. The delay would also remain proportional to the backlog. Neither rule was adopted.
