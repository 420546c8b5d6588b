# The Python client dropped a cancel after one refusal

Status: superseded by [python-sessions.md](../python-sessions.md).

The independent, model-run client test sent two cancels, of which the validator refused the first. The client ended it after a few milliseconds,
because it resent no request behind a later one that could depend on it. The order stayed open.

Treating only cancels as independent of each other would have fixed that case. But any validator could then still drop a cancel-all by accepting the
order behind it. Holding each order until the cancel before it is accepted would take 400 round trips to requote 400 markets. So a request of only
cancels is always resent, and can then also cancel a later order. The exception is a `ScheduleCancelAll` behind a later one, which it would undo.

`test_refused_cancel_is_resent_behind_a_later_request` fails without the fix, which has no other cost.
[Ordered requests](python-request-order.md) have since protected the later order.
