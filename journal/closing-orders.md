# Nothing but the fill check limits a close

Status: current.

## Problem

A model-run trial of release 0.4.0 as a directional trader found three ways in which an exit failed.

- With a take-profit of 9 resting, a reduce-only close of 10 filled 1 and had the status `filled`. Admission subtracted all resting reduce-only quantity, whatever its price, and emitted nothing.
- Admission reserved margin for every lot as if it opened a position. A reversal failed above 3.3x, and a plain close above 5x.
- The minimum notional and the order limits applied before matching.

Reading the fill check showed a fourth: a position at the least maintenance margin releases none until its last lot, so below the initial margin it could not close in two fills.

## Why solvency is unaffected

Order margin never protected solvency. The fill check does, for both parties and at each fill's own price. Order margin only keeps the visible book backed by capital. So admission may be
lenient, if unbacked depth stays bounded. A position backs its size once for reduce-only orders and once for `closing_lots`, and `order_margin` is admitted only up to the free margin plus
one position's own.

The fill check changed in one term: the closed lots' share of the equity is at least `lots` * `lot_maintenance`. That share is still at most the whole, so a fill creates no deficit at the oracle
prices, and the account must still keep its maintenance margin. The search for profit passes with its properties unchanged.

## Options

| Option | Result |
|---|---|
| Check only the opening lots at admission, and store nothing | Any number of "closes" can rest on one position, so depth is free |
| Reserve the full margin, and credit the position only at admission | Bounded, but the credits of several markets do not add up, and no plain close can rest below the initial margin |
| Turn an unaffordable close into a reduce-only order | No new field, but it changes the trader's order, displaces take-profits and cannot express a reversal |
| Store `closing_lots` in every order on the reducing side | Half of a maker's quotes would need a position lookup, an index entry and a review after each fill |
| **Store `closing_lots` only if the order could not rest otherwise** | Chosen. An ordinary quote takes the earlier path. A close that the account can afford still reserves margin |

Only the last was built; the others were rejected by reasoning.

Reduce-only orders now share a position in the order in which they would fill. By age, a take-profit blocks a nearer close. Newest first, a far take-profit would remove a near one.

Exempting all reduce-only orders from the minimum notional would let 32 small accounts place the 1,000 one-lot orders that stop a taker. Exempting only an order for the whole position raises that to 500 positions.

An unfilled immediate-or-cancel remainder gets `remainder_cancelled` with the existing reason `expired`. A new reason would have broken the decoders of 0.4.0 on ordinary traffic.

## Related figures

- A debit was also limited to `collateral`. That protected nothing, because a trader realizes a profit for two fees and the initial margin already includes the lag. It is gone, so the free margin is what can be withdrawn.
- The liquidation fee moved from `insurance_payment` to the fills. Its total is unchanged: it is still capped by the equity after the last fill, and then written into the events. Charging it during the fills would have lowered the
  equity from which the later ones get their price. A payment from the fund stays in `account_liquidated`, so the fills of a bankrupt account show its loss before that payment.
