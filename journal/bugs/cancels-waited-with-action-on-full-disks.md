# On nearly full disks, cancels waited for the other action of their request

Status: fixed. Reported by an independent, model-run test, and found again by sending 14 shapes of requests with four client settings to nearly full validators.

**Symptom.** `[CancelTriggerOrder, PlaceTriggerOrder]`, which moves a stop-loss, withheld its cancel and a later `CancelAll` for 20 s, as did a cancel beside a withdrawal.
If the request's bytes had been read, its expiry was its deadline, so the cancel was lost. With `retry_refused_orders` the same happened to a requote.

**Cause.** The clients separated the cancels only after refusals of an order, and retried everything else until it expired.

**Fix.** In Python and TypeScript, `disk_full` from f + 1 endpoints ends the other actions of any request with cancels. The cancels then took under 2 s in all 56 cases. Other refusals are brief, and are retried as before. The command line sends no such request.

**Tests.** `test_cancel_does_not_expire_with_an_action_that_full_disks_refuse`, and TypeScript's "a cancel waits for no retry of an action that nearly full disks refuse".

**Cost.** The other action fails even if the disks get space within its lifetime.
