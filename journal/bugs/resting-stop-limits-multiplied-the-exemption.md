# Several resting stop-limits each kept the whole exemption

Status: fixed in rules version 6. Found by an independent, model-run review of the [split stop-limit](split-stop-limit-drops-lots.md), and reproduced by the tests below.

## How it showed

An owner held $100,000 with three stop-limits of that size, and its trade key added $400,000. All three fired into an empty book and rested. With a loss limit of 0, they then sold $300,000 below the mark price.

The review also found that a funding sample charged the budget for the exempt lots of a resting stop-limit. So an order that could fill completely set no premium.

## Cause

A fired order's fill lowered the [exempt lots](trade-key-enlarged-owners-exit.md) of the account's trigger orders, but not of those that had fired and were resting. One that did not exceed its exempt lots rested as the owner's, with no record at all.

## Fix

Each such order now rests with a record, as a budgeted order whose first lots are exempt. Its exempt lots fall with the exempt fills of other fired orders, and grow with the owner's increases.
The prediction of a fill-or-kill order and the funding sample subtract the exempt lots of the account's earlier orders.

| Option | Verdict |
|---|---|
| Reserve the exemption for the first order that rests | After a gap through its limit price, it would leave a second stop-loss for the owner's lots under the budget |
| Subtract fills, but add no increases | The owner buys more under a new stop-loss, a trade key trades one lot, and that stop-loss uses up the resting order's exemption |

## The first fix subtracted too much

It subtracted the fills of any fired order of the owner. An independent, model-run test gave the owner a stop-limit for its 10,000 lots, bought 10,000 with a trade key, and let the owner sign a second stop-limit for those.
The second has no limit on its exemption, but its fill used up the first one's, and half of the position stayed open. Now a resting order loses exempt lots only when another order fills exempt lots of its own, as maker or taker.
`LossBudgetTest.OwnersLaterStopLeavesARestingStopLimitItsExemption` shows it. Trigger orders that have not fired have [their own rule](exempt-lots-without-an-invariant.md).

## Tests

`LossBudgetTest.OwnersRestingStopLimitsShareTheirExemption` and `ExemptLotsOfARestingStopLimitNeedNoBudgetToSetAFundingPremium`. `ReferenceModelTest.AgreesOnStopLimitsWithExemptLots` compares the C++ model,
and `test_resting_stop_limits_share_the_owners_exempt_lots` the checker's.

## Cost

One more lookup of the account's closing orders for each fill of an owner's order. In three alternating runs of `execute_flow` on a loaded machine, an action took 485 to 542 ns, against 503 to 524 ns before.
A stop-limit that came to rest before a trade key's first fill stays the owner's, like its other resting orders.
A resting exit that a trade key has enlarged gains exempt lots from any increase by the owner, because its record lacks that flag.
