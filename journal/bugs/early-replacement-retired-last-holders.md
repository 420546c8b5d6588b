# A faulty leader could replace the last holders of the history

Status: fixed. Known from the design of the leaders' rule, and shown by `HistoryRuleTest.RefusesToReplaceOneOfTheLastTwoHolders`.

**Symptom.** A closing block that replaced one of only two holders of the history, among four validators, got its votes. The other holder may be faulty.

**Cause.** Only leaders and gateways waited for the history. Any leader that had the signed change could propose it.

**Fix.** A voter refuses a change that replaces a holder and leaves at most f others. In that state the honest validators without the history are more than f, so their refusals suffice. They see each other's gaps now,
which they could not before: a gap counted only if the node could fill it. [last-copies.md](../last-copies.md#leaders-that-do-not-wait) has the alternatives.

**Tests.** `HistoryRuleTest`, and `HistoryTest.NodeThatLacksHistoryCountsNoPeerWithTheSameGapAsAHolder`.

**Cost.** If f faulty validators show false gaps while about two thirds as many honest ones lack the history, honest leaders lose the terms in which they propose a replacement.
