# Repeated cancels of one order used up a nearly full disk

Status: fixed. Found by `repeated_cancels_exhaust_disk_reserve`, on real processes.

**Symptom.** 8 accounts that each named one resting order 1,000 times a second wrote 1 MiB/s to every disk. Then every cancel got `disk_full`.

**Cause.** The [first bound](cancels-refused.md#the-first-fix-was-incomplete) covered only cancels whose target is absent at admission. A target stays present for all pending copies, and for ever if execution skips them.

**Fix.** While the disk is nearly full, the gateway keeps a hash of each action that it admits at the higher rank, for an account's owner key and trade keys separately. A request that repeats one shares the 16 KiB/s.
A request that the mempool refuses does not count. Limiting only the pending copies would have missed skipped requests, and a budget of the account's order count would run out for orders placed through other validators.
The same client now writes 0.08 MiB/s, as with an unknown order.

**Tests.** `PriorityTest.RanksARepeatedCancelLowerOnANearlyFullDisk` and `PriorityTest.RetryOfARefusedCancelKeepsItsRankOnANearlyFullDisk`.

**Cost.** A hash for each such action until the disk has space. A second `cancel_all`, and the retry of an expired cancel, have the lower rank at that node.
Each gateway still admits each way of naming an order once, so the bound grows with the open orders and the number of gateways.
