# Reading one request's id reordered a batch

Status: tried and failed.

An independent, model-run test found this regression of [signing at the submission](python-request-order.md#signing-at-the-submission). A program prepared two requests, read only the second one's id, and submitted
both in order. The read gave the second the lower nonce, so a cancel-all in the first got it rejected as `already_cancelled`.

Commit 93a4109 made an export first sign the session's earlier unsigned requests. The next independent test showed that this was worse: a prepared emergency cancel-all got a lower nonce than every later
order whose id was logged, so a delayed order rested after it, without any error. That part was reverted. `test_prepared_cancel_covers_a_later_order_whose_id_was_read` fails with it.

Both programs make the same calls until the read, and need opposite nonces. `test_batch_executes_in_order_if_only_the_last_request_id_was_read` is therefore expected to fail.
