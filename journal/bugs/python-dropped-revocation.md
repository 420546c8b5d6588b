# A refused key revocation was not resent

Status: superseded by [python-sessions.md](../python-sessions.md).

The independent, model-run client test sent `RevokeTradeKey` and `CancelAll` together, through a first endpoint that accepted only cancels. The revocation reached no other
endpoint, the key stayed valid, and the error took 20 s. The client stopped any refused request that a later one had overtaken, except a cancel.

A late revocation is safer than a lost one, and the chain executes it in any order. It is now resent like a cancel, unless an `AddTradeKey` has overtaken it. Payments still
keep their order. `test_refused_revocation_is_resent_behind_a_later_cancel` fails without the fix.

The same test showed that cancels beside a `ScheduleCancelAll` were dropped once a later schedule had been accepted. They are now resent if that schedule is an ordered request, because the chain then rejects only
the earlier schedule (`test_refused_cancel_beside_a_schedule_is_resent_behind_a_later_schedule`).
