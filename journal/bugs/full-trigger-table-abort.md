# A bracket on a full trigger table aborted every validator

Status: fixed. Found by an independent, model-run test of the table limits.

**Symptom.** A valid post-only bracket ended every validator with `index < capacity`.

**Cause.** A bracket checks the table's limit, then admits its entry, and then stores its two exits. Admitting a post-only entry cancels the makers that cannot fill, and a fired stop-limit beyond its
loss budget is then armed again. That left one slot free, for a firing order, but the bracket needs two. Only rules version 6 arms a resting order again.

**Fix.** Arming again leaves `kMaxExitCount` slots. Repeating the bracket's check after the admission would also work, but it rejects an order that has already cancelled others.

**Tests.** `FullTableTest.StopLimitThatABracketCancelsLeavesTheSlotsOfBothExits` aborts without the fix. So does `ReferenceModelTest.AgreesOnSmallTablesUnderVersions5And6`, with
`FURROW_EXCHANGE_SEED_COUNT=300`. The earlier random tests had no bracket with two exits against a resting stop-limit.

**Cost.** Such a stop-limit ends instead of being armed again when two slots are free, not only one.
