# A resent request cleared a trade key's later schedule

An independent, model-run test found this regression of [the resending of cancels beside a schedule](python-dropped-revocation.md). The owner's request of cancels and a
`ScheduleCancelAll` was refused, a trade key of the same client set a new deadline, and the resent request replaced it.

The client assumed that the chain rejects a schedule after any later ordered one. That holds only within one session, and only if the later signer is the owner, or the same trade key with no other
trade key after it. The client now checks those conditions. All four cases of `test_refused_request_does_not_replace_a_later_schedule` fail without the fix.

Otherwise the request ended as refused, with its cancels. Signing the cancels again was rejected: part of a request that is reported as refused would take effect.

The next independent test sent the second trade key's request only after the resends had begun. The client had forgotten the later schedule by then, and did not check the commits that arrived during a retry delay.
It now keeps each signer's last schedule, and checks before every attempt. `test_resends_of_a_schedule_end_once_another_trade_key_sends_a_request` fails without that. A copy that a validator already holds is not covered.

## A reverted fence

An ordered request raises the session's schedule number even if its schedule is rejected. So if the owner key signed the refused request, the client signed a *fence*: the next number, and one schedule with the invalid deadline 1.
Once that had committed, it resent the request, whose cancels executed and whose schedule was rejected. A fence that repeats the later deadline was rejected: delayed, it could replace a still later one.

The next independent, model-run test showed that the resend cancelled a trade key's order 5 s after that order's result, in 6 runs of 6: the chain exempts no trade key's order from the owner's late cancel.
A reported refusal is less harmful, so the fence was reverted. It also did nothing for a request of a trade key, an unordered or restored one, or a revocation.
