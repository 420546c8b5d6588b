# A validator refused all orders while its replacement waited

Status: fixed. Found by `waiting_change_refuses_orders`, on real processes.

**Symptom.** The history became scarce just after a rotation was submitted. The rotating validator voted, but answered 149 of 149 orders with `no_quorum`, and would have until the backfill ended.

**Cause.** An [earlier fix](changes-displaced-each-other.md) extended the drain to the change's deadline, whether or not leaders could propose the change.

**Fix.** While its own view says that the change waits, the validator drains only for 8 s after each event that could let a leader propose it. When the wait ends, it drains again, and leaders hold the change for another 1 s.
[last-copies.md](../last-copies.md#the-drain-of-a-waiting-change) has the alternatives.

**Tests.** `ChangePoolTest.AValidatorAcceptsRequestsWhileItsReplacementWaitsAndDrainsAgainBeforeIt` and `ChangePoolTest.AValidatorWhoseReplacementWaitsDrainsAgainAfterANewLinkOrAChangeOfHolders`.

**Cost.** A change that has waited commits 1 s later. If only the leaders' view changes, the drain starts with the closing block, and the last accepted orders can expire.
