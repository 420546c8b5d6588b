# An isolated position lost more than its margin, and margin stayed behind

Status: fixed. Found by the independent, model-run tests `isolated_position_loses_more_than_its_margin`, `isolated_order_to_zero_keeps_margin`, `isolated_close_reports_nothing_sent_after_fill` and `typescript_isolated_order_uses_old_mark_price`.

## How it showed

After a stop-loss, a position with a margin of 200 lost 600. An order that ended the position left 699 in the subaccount. A close whose transfer failed said that nothing was sent, although the position was sold. TypeScript filled 4.7% from the mark price with a limit of 1%.

## Cause

All three clients transferred the margin without reading the subaccount, returned it only after an error or a close, and let an error of that last step replace the order's result. TypeScript read the price before the transfer, which can take 20 s.

## Fix

An opening call reads the subaccount, transfers, returns what an earlier position left, and only then reads the price. After every order, the clients return all margin if no position remains, the call's margin if the order added nothing to the position, and the excess if the earlier position has ended. A failure of that step is a `MarginTransferError` with the result, or exit code 10. One client opens in turn in each market. A close succeeds if the subaccount never existed.

The first attempt read the subaccount only after the transfer, and ran closes in turn too. The tests `concurrent_isolated_commands_take_each_others_margin`, `isolated_close_waits_behind_open` and `unfilled_isolated_order_adds_margin` showed that two commands then took each other's margin as old, that a close waited 3 s behind a refused transfer, and that a failed order still added its margin.

`retried_isolated_open_holds_two_margins` then showed that the first read misses an interrupted call's transfer in flight, so Python awaits that transfer.

`failed_isolated_order_tops_up_losing_position` then lost 240 with a margin of 110: each failed order refilled the position to its initial margin, because the chain lets only the withdrawable amount leave.
An opening call is now refused, before any transfer, if the position has no withdrawable amount. The transfer and the order cannot be one request, because two accounts sign them.

That refusal ignored the side, so `isolated_position_refuses_reduction` could not sell half of a losing position. An order that only reduces such a position now executes without a transfer.

Awaiting an interrupted transfer was incomplete: in `interrupted_isolated_transfer_stays`, a close did not wait for it, and with an existing position it stayed as margin.
A Python call that is cancelled before it sends its order now starts a task that returns its margin. The next opening call waits for that task, and a close does so only after its order. The other two clients' calls cannot be cancelled.

## Tests

`tests/process/test_isolated_margin.py`, for all three clients.

## Cost

An opening call makes two more queries, or three after a stop-loss. A position below its initial margin needs a transfer of its own before it can grow. If the price takes it there during a failing call, that shortfall still stays. So does an interrupted call's margin, until the close, if its program ends or its return fails. Another program's margin still counts as old if it stays without a position throughout this call's transfer, and that program's order is then rejected.
