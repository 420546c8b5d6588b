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
| The owner's `cancel_all` removes those of revoked keys | Chosen. It is the documented response to a theft |

The record has 2 free bytes, so it stores a tag of the key. A thief's order survives only if the owner has another key with the same tag, which is 1 in 65,535 for each. Orders placed under version 5 have no tag, and stay.

A `cancel_all` that finds only opening trigger orders is now free, so a thief who has used up the allowance cannot delay it.

The thief can still stall the requests of the stolen key. No fix exists: whoever holds a key can advance its sessions, and the chain cannot tell the two holders apart. The owner's revocation is free, and waits for nothing of that key.

## Tests and cost

`TriggerOrderTest.OwnersCancelAllRemovesOnlyTheStopLossesOfRevokedKeys` and `CancelAllOfOpeningTriggerOrdersNeedsNoAllowance`.

An owner's `cancel_all` reads the account's trigger orders, at most 1,024, once for each request and revocation. After a rotation it also removes the old key's honest stop-losses.
