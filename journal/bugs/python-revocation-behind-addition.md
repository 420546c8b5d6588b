# A key rotation dropped the refused revocation

An independent, model-run test found that a refused request of a `RevokeTradeKey` and cancels was not resent once a later `AddTradeKey` of another key had been accepted. The old key stayed valid, and the orders open.

[The earlier fix](python-dropped-revocation.md) treated every addition as a conflict. The client now compares the keys. A revocation beside a schedule that the chain will reject is also resent, like a cancel.
`test_refused_revocation_is_resent_unless_its_key_was_added_again[False]` fails without the fix.
