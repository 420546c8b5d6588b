# A revocation waited behind a market's cancel if that market had only a stop-loss

Status: fixed in the Python and TypeScript clients, except for a known issue. Found by the independent, model-run test `revocation_waits_behind_market_cancel_with_stop_loss`.

**Symptom.** A thief spent the allowance. The owner's revocation waited for 60 s behind two `CancelAllInMarket`, in 4 of 4 runs.

**Cause.** The clients counted each trigger order as a target of `CancelAllInMarket` and `CancelOrder`, and the chain does not. The request was [neither free nor void](revocation-waited-behind-a-starved-request.md).

**Fix.** A reduce-only trigger order is a target only of `CancelTriggerOrder`, as no other cancel removes it. The revocation now takes 2.3 to 2.5 s.

**Open.** `CancelAllInMarket` does remove an opening trigger order, so it cannot be void beside one, yet it needs allowance. A thief can place one. The fix is for `releases_resources` to count it, which changes the rules and was not tried.

**Tests.** `test_revocation_waits_for_no_market_cancel_beside_a_trigger_order`, and one in `session.test.js`.

**Cost.** A cancel that lacks allowance no longer waits for a stop-limit to fire and rest.
