# A nearly full disk or an overload refused cancels

Status: current.

Three tests showed it on real processes. In `nearly_full_disk_refuses_trigger_cancel`, every node refused the cancel of a stop-loss, which then fired. In `nearly_full_disk_blocks_cancels`, the refused cancel of
a filled order held back its session's cancel of an open one; a revocation did the same. In `one_account_takes_cancel_reserve`, a market maker within its 32 KiB/s got 27 to 68% of another trader's cancels refused.

There were two causes. The gateway gave priority only to a cancel whose target it found among the resting orders. And the mempool's reserve was one bucket, which the first request could put into a debt of many seconds.
The small clients' reserve was the same. Reading also showed that a stolen trade key could use up the limits that its owner's revocation needs.

[risk-reducing-requests.md](../risk-reducing-requests.md) has the rule that replaces both, and its cost. `PriorityTest.PassesANearlyFullDisk`, `PriorityTest.TradeKeyCannotUseUpTheOwnersReserve`,
`AdmissionTest.NoSignerTakesAnothersShareOfTheCancelReserve` and `FairReserveTest` check it.
