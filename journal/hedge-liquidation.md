# Liquidating a hedge while mark prices lag

Status: partly superseded by [solvent-hedges](bugs/solvent-hedges.md).

## Problem

A hedged account that was solvent at the oracle prices lost its equity, and drew on the fund, if it fell below half its maintenance
margin during the steps. The steps were not the cause: all marks move by one fraction, so its equity moves in a straight line between two
values that are not negative. The liquidation was: it closed the losing leg at the oracle price, and the winning leg at the mark price.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let every account wait that is solvent at the oracle prices | The oracle prices can change before the next step, which could then make its equity negative |
| Fix the next step before the pass, so that the pass knows it | The winning leg can still be deleveraged after the pass has visited the account |
| Close both legs at the mark prices plus the net lag | The losing leg's counterparty pays while the winning leg's is spared, and the latter can be an accomplice |
| Close every position at the oracle price, as far as the losing party can pay, and winning positions first | Chosen. It gives the lag a sign, and leaves each party's equity at the oracle prices unchanged |

A counterparty pays only what exceeds its maintenance margin, because the pass may have visited it already. In a crash the newest
counterparty is often that weak, so a hedge still waits while it can survive any step: it then gets its gain when the counterparty is
liquidated, with the fund behind it.

At first a weak counterparty took all the lots at a lower price, so the hedge lost the rest of its gain. When prices doubled, two opposite
hedges that were both solvent at the oracle prices took $21,650 from the fund. Now the counterparty takes only the lots that it can pay
in full, which normally lets the hedge wait again. The price is lowered only if it can pay for none.
That still happens to this pair when prices quadruple, which leaves both sides below their maintenance margin.

## Results

Hedges with $32 to $3,032 at the oracle prices, for a maintenance margin of about $5,500, end with exactly that, and the fund pays nothing. The
search for profit asserts after every deleverage fill that a counterparty which paid less than the oracle price has no surplus left.
