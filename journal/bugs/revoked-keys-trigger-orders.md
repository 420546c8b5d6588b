# A stolen key's trigger orders outlasted its revocation

Status: current.

## Problem

The manual admitted it: after a revocation and a cancel-all, a thief's reduce-only trigger orders remained. They could spend each refill of the loss budget, and fill the 32 slots of a market.

## Cause

A cancel-all leaves the trigger orders that protect a position, and a trigger order did not record its key.

## Fix

| Option | Verdict |
|---|---|
| A revocation cancels the key's trigger orders | A routine rotation would leave positions without their stop-losses |
| Any cancel-all removes those of revoked keys | So would the next dead man's switch, or a bot's requote |
| Remove those of all trade keys | An honest bot loses its stop-losses too |
| The owner's `cancel_all` removes those of revoked keys | The first fix. An independent, model-run test of it rotated a key, and a later plain `cancel_all` left the position without its stop-loss |
| It removes those of the keys that its own request revokes | Chosen. A rotation and a theft differ in nothing else. Naming a key that is already revoked works too, although that action is rejected |

The record has 2 free bytes, so it stores a tag of the key. A thief's order survives only if the owner has another key with the same tag, which is 1 in 65,535 for each. A trade key's orders from version 5 have no tag. The first fix took them for the owner's, and the same test lost $904 to one. They now match any key.

`furrow order revoke-trade-key` has gained `--cancel-all`, because the command line could not send both in one request.

A `cancel_all` that finds only opening trigger orders is now free, so a thief who has used up the allowance cannot delay it.

The thief can still stall the requests of the stolen key. No fix exists: whoever holds a key can advance its sessions, and the chain cannot tell the two holders apart. The owner's revocation is free, and waits for nothing of that key.

## Tests and cost

`TriggerOrderTest.CancelAllRemovesOnlyTheStopLossesOfKeysThatItsRequestRevokes`, `RevocationWithCancelAllRemovesATradeKeysStopLossFromVersion5` and `CancelAllOfOpeningTriggerOrdersNeedsNoAllowance`.

A request that revokes a key and cancels all reads the account's trigger orders, at most 1,024, once. It also removes other trade keys' stop-losses from version 5.
