# Reading one request's id reordered a batch

An independent, model-run test found this regression of [signing at the submission](python-request-order.md#signing-at-the-submission). A program prepared two requests, read only the second one's id, and submitted
both in order. The read gave the second the lower nonce, so a cancel-all in the first got it rejected as `already_cancelled`.

An export now first signs the session's earlier unsigned requests. `test_batch_executes_in_order_if_only_the_last_request_id_was_read` and
`test_nonces_follow_the_order_of_creation_for_any_order_of_exports` fail without the fix.

The cost: a prepared cancel-all counts as exported once the id of a later request is read before its submission. Leaving requests of only cancels unsigned would avoid that, but a later read of their id would
reverse the nonces again.
