# `account` and `order status` showed the state of an isolated validator

Status: fixed. Found by the independent, model-run client test.

## How it showed

They showed a balance from before a withdrawal, and a filled order as open, for as long as the first endpoint had no peers.

## Cause

The query read only the chain id from the status.

## Fix

A node without a quorum, or with an old block, gives neither an answer nor a `not_found`. The age is measured on the node's clock, so a wrong clock on the client does no harm. Always failing without a current node was rejected: traders need their positions during a halt. No quorum can commit without `f + 1` validators, so that many old ones show a halt, and the highest state is printed with a warning.

## Tests

`test_query_ignores_old_and_foreign_state` and `test_query_of_a_halted_chain_gives_the_highest_state_with_a_warning` in `tests/process/test_client_command_faults.py`.

## Cost

During a halt each query takes 3 s, and fails with fewer than `f + 1` validators among its endpoints.
