# The exempt lots erred in both directions

Status: fixed in rules version 6, except for three known issues. Found by an independent, model-run test of stolen keys, and by `LossBudgetTest.ExemptLotsStayBetweenTheOwnersLotsAndTheirPeak`.

## How it showed

| Steps, after the owner's stop-loss for L lots | Exempt | Expected |
|---|---|---|
| A thief adds 4 L. The owner buys and sells L four times | 5 L | At most 2 L |
| A program's key sells a part, the owner trades one lot, and the key buys the part back | Less that part | L |
| The key adds L, and a later stop-loss of the owner closes those | 0 | L |

## Cause

[Each earlier fix](trade-key-enlarged-owners-exit.md) added a case. An owner's increase counted as its own lots, but its close as the key's, so round trips only added. Each owner's fill also limited the exempt lots to the position, which the key can lower.

## The invariant

An order's *owner lots* are the position at its placement plus the owner's fills since. They are at least 0, and an increase raises them at most to the position.
**The exempt lots are at least the owner lots, and at most their peak.** No fill of a trade key changes either.

One number cannot do that, because a fill does not tell whose lots it closes. Within those bounds, a close lowers the exempt lots to what the closing order could still have closed outside the budget:
the position for a plain order, and its own exempt lots for a fired one.

| Option | Verdict |
|---|---|
| The owner lots alone | The second earlier fix: an owner who sells the key's lots loses its protection |
| No limit of an increase to the position | A thief sells what the owner's program buys, nine times, and then buys all of it back |
| Treat the fill of a fired order without a limit as a plain close | One that rested before the key's first fill would double the exemption. So it now has a record too |
| Count the key's lots for each position, and exempt none of them | An owner could no longer protect a position that its program opened |

## What stays open

An owner with an honest program sends the same requests as the victim in these cases, so no rule of the chain separates them:

- A new stop-loss, reduce-only order or `close_position` of the owner is exempt for the whole position, including a thief's lots. A limit price near the mark price bounds the loss.
- The peak stays exempt after the owner or the key has closed those lots, if the key holds others.

Resting stop-limits still subtract each other's limited exempt fills in full. The prediction of a fill-or-kill order and the funding sample depend on that, and were not changed.

## Tests and cost

The search above checks both bounds. `OwnersRoundTripsExemptNoLotsOfATradeKey`, `OwnersLaterStopLeavesAWaitingStopLossItsExemption` and `StopLimitThatRestedBeforeATradeKeysFillSharesItsExemption` show the cases.
The reference model and the checker have the rule.

The two tables take 8 more bytes for each slot. An exempt fill of a fired order visits the market's trigger orders once more.
After the owner has sold a key's lots, as many lots of its next purchases add no exemption to a stop-loss that was already waiting. Placing it again does.
