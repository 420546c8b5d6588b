# After a restart on a slower clock, cancels were superseded

Status: fixed for a clock that is behind the chain, and open for one that was ahead. Lost cancels after a restart were reported by an independent, model-run test; this cause is from reading the code.

**Symptom.** A Python program with a `session_nonce` restarted with its clock 2 s back. Its `CancelAll` had no result after 10 s, and the order stayed.

**Cause.** The numbers follow the local clock, so they were below the session's `current`, and a request keeps its number.

**Fix.** If the clock is behind the verified block, the first number comes from that block's time. A request executes after it is numbered, so that exceeds the executed numbers of a run with a correct clock.

**What remains.** A run with a fast clock leaves a number in the future. No proof shows `current`, and one endpoint's claim could exhaust the numbers.
Numbering a superseded cancel again is safe only if no later request can have executed, and those pass as soon as the clock reaches the old number. Preventing that makes every first request wait, which [failed before](../cancel-rule.md#a-restarted-program).

**Test.** `test_restarted_program_on_a_slower_clock_continues_its_session`, whose second case is expected to fail.

**Cost.** On a slow clock, the first request supersedes the exports without cancels that were numbered before it was sent.
