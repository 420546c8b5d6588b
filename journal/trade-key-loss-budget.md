# A loss budget for trade keys

Status: current.

## Problem

A stolen trade key passed 98% of a $100,000 account to an accomplice with two orders at the edges of the price band. [A narrower band](bugs/losses-that-trading-permits.md) only needs more orders.
The quantity to bound is the sum of the fills' losses against the mark price, which the fill check already computes.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The limit's unit | Millionths of the equity, so one default suits every account | An amount, which every deposit and withdrawal would outdate |
| What is stored | The loss, in full | The remaining budget, or a loss clamped to the limit; see below |
| Rebates | They are no gain | With a rebate above half the taker fee, opening as a maker and closing as a taker would refill the budget at a profit to the accomplice |
| Closes | An opening fill prepays the taker fee and 0.2% of slippage, and a close gets that back | Not counting the fees of closes; see below |
| A maker that a liquidation fills | It is checked | The accomplice could have itself liquidated into the stolen key's bid |
| Funding samples | They omit orders beyond the budget | An account with a limit of 0 could set the premium with orders that never fill |

## The first formula was wrong

It clamped the stored loss to the current limit, as the allowance does. With $100, a loss of $10 lowers the limit to $9, so the clamp forgets $1. The accomplice then returns $9, which
refills the whole budget, now $9.90, and takes that. Each round moves another 0.9%, without waiting. The loss is therefore kept in full, and refills at the greater of the limit and itself per day,
so that it still ends within 24 hours after a large withdrawal. `loss_beyond_the_limit_forgotten` plants that formula.

## Free closing fees were wrong too

The first rules that were built counted a close's slippage but not its fee. An independent, model-run trader broke both halves. After a 2.5% fall, an honest program's stop-loss one tick from the mark price was cancelled, and
the position was liquidated: the limit falls with the equity just when a stop is needed. And a stolen key destroyed 94% of an account in 40 s by opening as a maker, 0.01% better than the mark price, and closing as a taker.

The prepayment fixes both, because it cancels over a round trip. Letting closes overdraw the budget instead would give a thief the limit plus the slippage of a 10x position, even from an account without positions. The slippage
scales with the limit, so that a low limit does not cap the leverage.

## Costs

A budgeted fill needs its account's exact equity, so it revalues the positions once after each change of prices, where an owner's fill can often use the cached bound. That is not measured.
A maker can also set a limit of 0, and so have quotes that are cancelled instead of filled beyond the mark price. An account without free margin could already do that.
