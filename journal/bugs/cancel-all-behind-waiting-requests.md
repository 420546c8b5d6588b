# A cancel-all waited behind a request that only waited

In two independent, model-run tests, a trade key's cancels stalled, and one cancel of the owner waited for them. The owner's `CancelAll`, or its revocation of that key, then waited behind that cancel for up to 60 s.

The Python client looked only at the head of its queue. The C++ client named the unsent cancel in `after`, which `test_stalled_cancels.py` showed once it had these scenarios. A TypeScript client has one key.

By the [rule for cancels](../cancel-rule.md), the cancel-all now goes first: in Python to the front of the queue, and in C++ into a new session, because its number is already signed.
`test_cancel_all_passes_a_cancel_that_waits_for_a_revoked_key` and `test_thief_does_not_delay_a_revocation_through_the_cancel_of_a_stop_loss` run against all three clients, and fail without the fix.

The cost is that a waiting order or payment before the cancel-all fails, and that a waiting cancel of a trigger order executes after it.
