# A stop-limit that rested before a key's first fill doubled the exemption

Status: fixed in rules version 6. Found by an independent, model-run test of [the exempt lots](exempt-lots-without-an-invariant.md).

## How it showed

The owner held L lots, and its stop-limit fired and rested. A stolen key bought L. Another stop-loss closed L outside the loss budget, and the accomplice then took the resting order too.

## Cause

A trade key's first fill limited the waiting trigger orders, but not the resting ones. Their records were lowered and never read.

## Fix

A key's fill that increases the position now limits them, to their owner lots or the earlier position if that is more.

| Rejected | Why |
|---|---|
| Limit each fired order when it rests | An owner's later stop-limit would take the exemption of an earlier one, with no fill of a key between |
| Limit at a key's close too | That order is on the same side, so the limit could change during a fill-or-kill order that was predicted without it |

## Tests and cost

`StopLimitThatRestedBeforeATradeKeysFillLosesTheLotsThatAnotherStopCloses`. A third of the seeds of `ExemptLotsStayBetweenTheOwnersLotsAndTheirPeak` now start with a resting stop-limit. The reference model and the checker have the rule.

A key's fill visits the account's closing orders in the market, as the owner's does. The known issue of a resting stop-limit that loses its exemption to a later one now applies to these orders too.
