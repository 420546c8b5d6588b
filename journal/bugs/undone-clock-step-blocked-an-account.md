# An undone clock step blocked an account

**Found by** an independent, model-run test of clock steps; 0.3.0 did not have it. A validator's clock stepped forward by an hour for 1 s, and a trader on its host sent one order. The validator then accepted the account's
orders and cancels, and all expired.

**Cause.** A request that a block could skip as too early waits for the block time, with its account's later requests. Only the gateway's check at the admission limited that wait.

**Fix.** The request is sent once the validator's present clock calls it too early by more than `max_clock_skew_ms`. A timeout would also release valid requests during a stall.

**Test.** `RequestOrderTest.RequestFromAnUndoneClockStepDoesNotBlockItsAccount`.

**Cost.** None.
