# A late proof voided the `CancelAll` behind a revocation

Status: fixed before its release, in Python. Found by the independent, model-run test `late_proof_drops_cancel_all_after_revocation`.

**Symptom.** A thief placed an order just before its key was revoked. The owner's later `CancelAll` was ended as void, and that order stayed open.

**Cause.** No `CancelAll` is [void](revocation-waited-behind-a-starved-request.md) while a revocation before it has a target. The check omitted a revocation whose receipt arrived before the proven state, although that state was the older one. TypeScript keeps its whole list.

**Fix.** Every revocation that was pending when the check started counts.

**Test.** `test_cancel_all_is_not_void_in_a_state_from_before_an_executed_revocation`.

**Cost.** Such a `CancelAll` waits for the next check, 0.5 s later.
