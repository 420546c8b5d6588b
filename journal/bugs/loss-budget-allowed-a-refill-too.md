# Trade keys could lose 17% in a day

Status: current.

## Problem

A reading of the rule suggested it, and `LossBudgetTest.NoDayHasMoreLossesThanTheLimit` confirmed it: a thief spent the 10% at once, and then each hour's refill.

## Cause

A token bucket allows its capacity plus its refill in any window.

## Fix

In rules version 6, the losses are kept in two sums, and each counts in full until 24 hours after its last loss.

| Option | Verdict |
|---|---|
| Half the budget and half the refill | A stop-loss of 1% at 10x would no longer fit |
| One sum, refilled a day after its first loss | A tiny loss starts the day early, and two budgets are then spent within seconds |
| One sum, refilled a day after its last loss | A bot that pays any fee each day never gets a refill |
| Two sums | Chosen. It takes 16 reserved bytes of the account |

## Tests and cost

That test. The planted bug `loss_beyond_the_limit_forgotten` moved to the new rule.

A loss counts for 24 to 48 hours, so a bot that loses continuously can spend about 5% a day, where it could spend 10%. A spent budget returns at once after a day, not gradually.
