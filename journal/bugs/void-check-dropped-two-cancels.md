# The void check dropped two needed cancels

Status: fixed before its release. Found by the independent, model-run tests `market_cancel_behind_revocation_is_dropped` and `ccxt_cancel_of_stop_loss_is_dropped`.

**Symptom.** Without allowance, a `CancelAllInMarket` behind a revocation failed as [void](revocation-waited-behind-a-starved-request.md), and an order that the thief placed meanwhile stayed open. ccxt's `cancelOrder` failed as void
if a stop-loss had taken the id of an ended order, and the stop-loss stayed armed.

**Cause.** Only `CancelAll` outlasted a pending revocation. ccxt sends `cancel_trigger_order` after the rejection `is_trigger_order`, which a void cancel never gets.

**Fix.** In Python and TypeScript, no `CancelAllInMarket` is void while an earlier request's revocation has a target. ccxt also sends `cancel_trigger_order` after a void cancel. The command line voids nothing.

**Tests.** `test_market_cancel_is_not_void_behind_a_pending_revocation`, its twin in `session.test.js`, and "a void cancel of an ended order still cancels the trigger order with its id".

**Cost.** Such a market's cancel waits for the check after the revocation. Without allowance, ccxt's cancel of an ended order fails after two checks instead of one.

**Open.** A `CancelAllInMarket` in the revocation's own request can still be void (`market_cancel_in_revocation_request_is_dropped`). Keeping it would make the revocation wait for allowance that the thief spends.
