# A resent request cleared a trade key's later schedule

An independent, model-run test found this regression of [the resending of cancels beside a schedule](python-dropped-revocation.md). The owner's request of cancels and a
`ScheduleCancelAll` was refused, a trade key of the same client set a new deadline, and the resent request replaced it.

The client assumed that the chain rejects a schedule after any later ordered one. That holds only within one session, and only if the later signer is the owner, or the same trade key with no other
trade key after it. The client now checks those conditions. All four cases of `test_refused_request_does_not_replace_a_later_schedule` fail without the fix.

Otherwise the request ends as refused, with its cancels. One case of `test_refused_cancel_beside_a_schedule_is_resent_with_trade_keys` is expected to fail for that reason. Signing the cancels again was
rejected: part of a request that is reported as refused would take effect.

The next independent test sent the second trade key's request only after the resends had begun. The client had forgotten the later schedule by then, and did not check the commits that arrived during a retry delay.
It now keeps each signer's last schedule, and checks before every attempt. `test_resends_of_a_schedule_end_once_another_trade_key_sends_a_request` fails without that. A copy that a validator already holds is not covered.
