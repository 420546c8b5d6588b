# A cancelled stop-loss was reported as filled

Status: fixed. Found by an independent, model-run test; `test_cancelled_stop_loss_has_only_its_own_fills` repeats it.

## How it showed

An order with the id 7 filled. A stop-loss with the same id was then cancelled. `fetch_order_status(7)`, `fetchOrderStatus` and `furrow order status` gave the first order's `filled`, as confirmed by f + 1 endpoints.
With an unused id they denied that the order had existed. Only ccxt was right, because it reads the trigger history.

## Cause

The index had a client order id's key only for orders of the book, so the node's lookup passed over a trigger order that had ended without becoming one.

## Fix

A cancel and a rejected firing get that key too, and the node answers `cancelled` with the `order_id` 0 and the proof of the event. Python checks that proof.
If the trigger order was the remainder of a firing, the answer has [that firing's fills](rearmed-stop-loss-status-omitted-fills.md).

The other option was a scan of the trigger history in each client. It reads an account's whole history for each unused id, in three implementations, and leaves plain HTTP clients wrong.

## Tests

That test and `test_fired_limit_order_rests_under_its_id_and_one_without_margin_is_rejected`, and the TypeScript client's test of a stop-loss.

## Cost

One index entry for each such event, and a second search for each such answer. The Python client of 0.5.0 cannot verify the answer, and raises `UnavailableError` instead of giving a wrong one.
