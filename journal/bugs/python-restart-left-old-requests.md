# An old order executed after a restarted program's cancel-all

In an independent, model-run test, a program with a fixed `session_nonce` restarted and committed a `CancelAll`. A delayed order of its earlier run then rested, if that had been exported or signed by a trade key.

Both are in other sessions, which the new number does not end. [cancel-rule.md](../cancel-rule.md#a-restarted-program) has the options, and the cost of the chosen wait.
`test_restarted_program_sends_only_a_copy_of_its_cancel_all_until_old_requests_have_expired` fails without it.
