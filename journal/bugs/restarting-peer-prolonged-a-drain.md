# A restarting peer kept a validator draining

Status: fixed. Found by an independent, model-run test of waiting key changes.

**Symptom.** While its key change waited for the history, a validator refused all orders for as long as a peer restarted every few seconds.

**Cause.** Each new link and each change of the holders [restarted the drain of 8 s](waiting-replacement-refused-orders.md), without a limit.

**Fix.** Those events share a budget of 16 s, which refills at 1/20 of the time. A fixed total would leave nothing for a partition that ends hours later. The change's arrival, a closing block and the end of the wait need no budget,
so a restarting peer cannot prevent the drain before the replacement.

**Test.** `ChangePoolTest.APeerThatKeepsRestartingDrainsAWaitingValidatorForABoundedTime`: 60 of 60 s before, and at most 27 s now.

**Cost.** With the budget used up, and only the leaders' view changed, the drain starts with the closing block, so the last accepted orders can expire. A peer that keeps restarting still costs 5% of the time.
