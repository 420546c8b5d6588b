# A cancel-all reported the rejection of an action that its caller never sent

In an independent, model-run test, `market_maker.py` ended with `ActionRejectedError: invalid_time` after an outage of 100 s, for a request of one `CancelAll`. The client had appended the pending
`ScheduleCancelAll`, whose time had passed. The TypeScript client did the same.

Appending only a future schedule would not do: the time can pass while the request is retried, and without the schedule the cancel-all would wait for the earlier request. The caller's own schedule would have been
rejected just the same, so both clients now omit that rejection from `events`. The proof and the account stream still have it. The command line appends nothing.

`test_python_cancel_all_reports_no_rejection_of_a_schedule_that_the_client_appended` and its counterpart in `cancels.test.js` fail without the fix, which has no other cost.
