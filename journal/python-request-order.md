# The Python client's requests took effect out of order

Status: current.

The independent, model-run tests showed four cases. A refused cancel-all that was resent cancelled a later order. A withdrawal that a validator held executed after a later one.
A cancel that was signed in advance did not cover an order that was signed after it and sent before it. An order that was signed before a cancel and sent after it was rejected.
All have one cause: a request is numbered when it is signed, but its position is decided when it is submitted.

| Case | Fix |
|---|---|
| The resent cancel, and the held request | A request is [ordered](order-after-its-cancel.md) if no earlier one is signed but unsent |
| The cancel that was signed in advance | If it does not cover an undecided order, the client signs a copy that does. The caller gets the result once both are decided |
| The order that was signed in advance | A cancel of `execute_actions` takes the lowest number that covers the undecided requests |

Holding each order until the cancel before it is accepted was rejected: a maker that requotes 400 markets would need 400 round trips. Sending the copy of a cancel first would
move the cancellations out of the caller's result. Signing a barred order again would give it a second id, which a stored request would not show.

The first version gave a `ScheduleCancelAll` such a low number too. The chain then rejected it behind a schedule that had been signed by this client and sent through HTTP. It now stays above that schedule.

A copy that finds no open order needs allowance, which delayed an emergency cancel's result by 3.6 s. That stays: without the wait, an order that a faulty validator had refused and kept rested after the result. The cancel itself takes effect at once.

The cost: a refused order that a later order has overtaken now fails, and was formerly placed out of order. `retry_refused_orders=True` keeps that reordering.

## What remains

Requests that are signed together, before the first is submitted, are not ordered, because the program may submit them in any order. Among them, a resent cancel can still cancel a later order:
`test_resent_cancel_does_not_cancel_a_later_order[True]` is expected to fail. A request that was signed in advance and has both cancels and orders gets no copy, which could cancel those orders; its case `with_orders` is expected to fail.

So are `test_order_that_is_submitted_after_a_cancel_rests_if_both_were_signed_in_reverse`, and `test_cancel_that_was_signed_in_advance_does_not_wait_for_allowance` for the delay above.

## Tests

`test_python_outcomes.py` and `test_cancel_finality.py` have each case, and fail without the fix. `test_python_random_requests.py` checks the order of random requests against the chain.
