# A sole operator's key rotation renewed its budgets

Status: fixed. Suspected by reading, and shown by `BudgetsTest.OnlyTheQuorumsReplacementOfAKeyResetsItsBudgets`.

**Symptom.** A validator that had spent its balance for requests that do not execute had the initial 40 MiB again after it had rotated its own key. It could do that four times at once, and then daily.

**Cause.** The mempool reset the budgets of every index whose key differed between two epochs. Demotions already made the distinction.

**Fix.** Only a change that the quorum has signed resets them. The replaced key's claims and reports are still forgotten after any change.

**Cost.** An operator that rotates a stolen key inherits the thief's debt, until it is repaid or the quorum replaces the key.
