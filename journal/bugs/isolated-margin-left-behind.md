# An isolated position lost more than its margin, and margin stayed behind

Status: fixed. Found by the independent, model-run tests `isolated_position_loses_more_than_its_margin`, `isolated_order_to_zero_keeps_margin`, `isolated_close_reports_nothing_sent_after_fill` and `typescript_isolated_order_uses_old_mark_price`.

## How it showed

After a stop-loss, a position with a margin of 200 lost 600. An order that ended the position left 699 in the subaccount. A close whose transfer failed said that nothing was sent, although the position was sold. TypeScript filled 4.7% from the mark price with a limit of 1%.

## Cause

All three clients transferred the margin without reading the subaccount, returned it only after an error or a close, and let an error of that last step replace the order's result. TypeScript read the price before the transfer, which can take 20 s.

## Fix

An opening call transfers, reads the subaccount, returns whatever exceeds its margin if there is no position, and only then reads the price. Reading after the transfer also covers an interrupted call's transfer that was still in flight. After every order, the clients return all margin if no position remains, and the excess if the order has reversed the position or a stop-loss had just ended it. A failure of that step is a `MarginTransferError` with the result, or exit code 10. One client's calls for a market run in turn. A close succeeds if the subaccount never existed.

## Tests

`tests/process/test_isolated_margin.py`, for all three clients.

## Cost

An opening call makes two more queries. Two programs that open positions in one isolated subaccount at the same moment can return each other's margin, and the second order is then rejected or less well covered.
