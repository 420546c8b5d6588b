# An expired batch reordered the requests around it

Status: current.

**Found by** the independent, model-run cluster test on 0.3.0. After a quorum loss of 3.5 s, one connection's requests executed out of order, and an order rested after its `cancel_all`.

**Cause.** A batch names only its predecessor. A batch of another account's short-lived orders expired between two live ones, which were then unordered.

**Fix.** A batch's expiry is at least its predecessor's, so the expired batches are always the oldest. A sequence number would change the stored format, and the order of a leader's pool is wrong once batches are resent.

**Test.** `RequestOrderTest.BatchBetweenTwoLiveOnesDoesNotExpire`.

**Cost.** After a stall, batches that hold only expired requests can commit.
