# The Python client's requests took effect out of order

Status: superseded by [python-sessions.md](../python-sessions.md).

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

## Signing at the submission

These fixes left four cases in programs that call `sign_actions` ahead of time, two of which worked in 0.3.0. `sign_actions` now validates and encodes at once, but draws the nonce and signs at the submission.
Nothing can depend on bytes that nobody has read, so a first read of the id or the bytes signs earlier, and a request never has two ids. A fork signs all waiting requests, or two processes could each
execute their own version. The cost is that a burst which was prepared in advance pays for its signatures while it is submitted.

## An exported cancel-all beside orders

Such a requote got no copy, because the copy would cancel the requote's own orders. An order that was signed after it, submitted before it and delayed therefore rested after its result.
When the requote commits, the client now signs a `CancelOrder` for each such order in its scope that has not executed before it, and the result waits for those. Sending them with the requote was rejected:
without any fault they would find no order, and the recorded cancels would reject the next order with the same id. Ids that a later order reuses are left out, and so is a requote whose height the client had verified before, or a resubmitted one that had executed over 1 s before.
Independent tests broke two earlier rules: the second condition alone cancelled a later order after a quick resubmission, and skipping every resubmission missed copied requests.
Two cases remain, and are known issues: a requote that another client has executed cancels orders in flight, and a copied one on a fast clock misses them. The rule stays, because without it every overtaken order rested.

The case `exported_with_orders` in `test_cancel_finality.py`, and `test_exported_requote_cancels_only_the_overtaken_orders_in_its_scope`, fail without the fix. It costs one more commit, only after such a reordering.

## What remains

No fix is possible for requests whose id was read before they were submitted. Let a program export an order and a cancel-all. It may submit them in either order, and the network may deliver them in either order.
The chain sees the same bytes in the same sequence for "cancel, then order" and for "order, delayed behind the cancel", and must place the order in one case and reject it in the other.
A further request that states the order can itself be delayed, and needs allowance. Signing again is unsafe, because the first id would report a rejection for an order that executed.

The cases `exported` of three tests in `test_python_outcomes.py` are expected to fail. Their other cases failed before this change.

## Tests

`test_python_outcomes.py` and `test_cancel_finality.py` have each case, and fail without the fix. `test_python_random_requests.py` checks the order of random requests against the chain.
`test_python_signing.py` checks that a request has one id.
