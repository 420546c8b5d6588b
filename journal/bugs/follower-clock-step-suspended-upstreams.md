# An undone clock step made a follower refuse every client

**Found by** an independent, model-run cluster test. A follower's clock was an hour fast for 1 s, in which it took one order. It then refused all 991 orders of the next 100 s as `clock_skew`.

**Cause.** Each upstream refused that order as `expiry_too_late` and was suspended for 30 s. The forwarder kept the order, and resent it after each suspension.

**Fix.** When its own clock shows that a retained request expires too late, the forwarder drops it and ends the suspensions for clock skew.

**Test.** `ForwarderTest.ForwardsAgainAsSoonAsAStepOfItsClockIsUndone`.

**Cost.** One comparison per message.
