# A cancel of `furrow order` never reached a working validator

Status: fixed. Found by the independent, model-run client test, and by looking for the same kinds of mistake as in the Python client and the peer links.

## How it showed

With 5 of 16 endpoints without a quorum, or 2 of 7 that dropped submissions, a cancel alternated between the first two for 20 s and expired.

## Cause

A route avoided only its previous endpoint. Three further causes had the same effect: a refused cancel was dropped behind an accepted cancel, Asio resolved all endpoints on one thread, which one unanswered name blocked, and a cancel-all did not cover an order in flight from before the change of the machine's session, which occurs every 19 hours.

## Fix

A route tries every endpoint before it repeats one, and a cancel tries `f + 1` without a delay. That alone does not suffice: 33 silent endpoints at 2 s each exceed the lifetime. So a client's only open request, once overdue, goes to `f + 1` endpoints at once. Cancels commute, and each name has its own resolver thread. For one request lifetime after a change of session, `cancel --all` is sent in both sessions.

## Tests

`ClientTest.CancelPassesEveryEndpointWithoutAQuorum`, `CancelPassesEveryEndpointThatDropsIt` and `ResendsRefusedCancelBehindAcceptedCancel`, and the tests of an unanswered host name and of the session in `tests/process/test_client_command_faults.py`.

## Cost

While the chain stalls, each command sends up to `f + 1` copies of its request per attempt. The load generator sends no further copy.
