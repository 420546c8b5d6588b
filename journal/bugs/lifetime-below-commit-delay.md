# A genesis could make an idle chain refuse every request

Status: fixed. Found by `genesis_accepts_lifetime_below_commit_delay`, on real processes.

**Symptom.** With `block_interval_ms` 2,000 and `max_request_lifetime_ms` 5,000, all of 480 deposits got `expiry_too_soon` or `expiry_too_late`. No change can amend either parameter.

**Cause.** An expiry must be one interval after the clock, and within the lifetime of the committed block, which is up to three intervals old. Nothing compared the two parameters.

**Fix.** A new chain needs a lifetime of four intervals plus 3 s, which is an order's default lifetime.

**Test.** `test_request_lifetime_must_exceed_the_commit_delay_of_an_idle_chain`.

**Cost.** Lifetimes below 11 s exclude the longest intervals. Existing chains are not checked.
