# A resent request cleared a trade key's later schedule

An independent, model-run test found this regression of [the resending of cancels beside a schedule](python-dropped-revocation.md). The owner's request of cancels and a
`ScheduleCancelAll` was refused, a trade key of the same client set a new deadline, and the resent request replaced it.

The client assumed that the chain rejects a schedule after any later ordered one. That holds only within one session, and only if the later signer is the owner, or the same trade key with no other
trade key after it. The client now checks those conditions. All four cases of `test_refused_request_does_not_replace_a_later_schedule` fail without the fix.

Otherwise the request ended as refused, with its cancels. Signing the cancels again was rejected: part of a request that is reported as refused would take effect.

The next independent test sent the second trade key's request only after the resends had begun. The client had forgotten the later schedule by then, and did not check the commits that arrived during a retry delay.
It now keeps each signer's last schedule, and checks before every attempt. `test_resends_of_a_schedule_end_once_another_trade_key_sends_a_request` fails without that. A copy that a validator already holds is not covered.

## The fence

An ordered request raises the session's schedule number even if its schedule is rejected. So if the owner key signed the refused request, the client signs a *fence*: the next number, and one schedule with the invalid deadline 1.
Once that has committed, it resends the request, whose cancels execute and whose schedule is rejected. A fence that repeats the later deadline was rejected: delayed, it could replace a still later one.

`test_refused_cancel_beside_a_schedule_is_resent_with_trade_keys[(0, 1)]` and `test_revocation_behind_a_refused_fence_undoes_no_later_request` fail without the fix. It costs one action of allowance and one commit.
Like the other resends, it needs rules version 4 and a record for the session's barrier.

Three cases still end as refused, and have no fix in the client:

- A trade key signed the request, and another trade key a later one. Any request of that other key resets the fence's number, and can execute between the fence and the resend. The case `(1, 2)` is expected to fail.
- The request is not ordered, or was restored from bytes. A fence would cover unsent requests, or has no key.
- The request revokes a key that a later one adds. The chain rejects no revocation as late.
