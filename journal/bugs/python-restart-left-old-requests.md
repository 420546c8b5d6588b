# Old requests executed after a restarted program's first result

In an independent, model-run test, a program with a fixed `session_nonce` restarted and committed a `CancelAll`. A delayed order of its earlier run then rested, if that had been exported or signed by a trade key.
Both were in other sessions, which the new number did not end.

The first fix held all requests for 3 s. A test of that fix found that it withheld cancels and revocations, let an order live 6 s, and still left exported cancels and long lifetimes alive. It is removed.
The second fix numbered all exports and batches in the fixed session. Any request between a cancel's export and its submission then superseded the cancel, and a test asserted that. It also withheld the result of a revocation for 3.5 s.
`test_later_request_with_a_session_nonce_does_not_supersede_an_exported_cancel` and `test_restart_barrier_does_not_delay_the_result_of_a_cancel` fail on it.

Now only exports and batches without cancels are numbered in the fixed session, and the owner's first results, except those of revocations, wait for the expiry of trade keys' orders. [cancel-rule.md](../cancel-rule.md#a-restarted-program) has the options, the costs and what remains.

`test_first_request_with_a_session_nonce_is_sent_at_once_and_supersedes_earlier_exports` and `test_first_result_with_a_session_nonce_ends_a_request_of_a_trade_key` fail without the fix.
