# An executed revocation was reported as not executed

Status: fixed in the Python and TypeScript clients. Found by the independent, model-run test `executed_revocation_is_reported_as_failed`.

**Symptom.** A thief spent the allowance while the owner's program renewed a `ScheduleCancelAll`. Its `RevokeTradeKey` executed, and the call failed with "did not execute", in 16 of 16 runs.

**Cause.** The client [appends the latest schedule](revocation-waited-behind-a-starved-request.md) to a revocation or a `CancelAll`. A later schedule made that one void, which abandoned the request. Its substitute had all of the caller's actions.

**Fix.** An appended schedule is removed only together with a cancel of the caller. Reporting the substitute's receipt instead would not suffice: the failure can be reported before that receipt, once the full versions have expired.

**Tests.** `test_later_schedule_does_not_fail_a_request_with_an_appended_one`, and one in `session.test.js`.

**Cost.** The request keeps one more action. With a target and up to 4 actions it needs no allowance.
