# A successor led two terms in a row

**Found by** `AdversaryTest.OrdersCommitWhenTheTimersOfOneSiteExpireEarly/ThreeChain250Ms`, after another change had moved its timing.

**How it showed.** One faulty validator stalled two adjacent terms, and no order committed for over 5 s.

**Cause.** The schedule never gives a validator adjacent terms, because its demotion needs a QC. A distant honest leader undid that by handing its term over to the leader of the next one.

**Fix.** A leader does not choose the next term's leader as its successor.

**Test.** The test above, and `LateLeaderTest.NoLeaderHandsItsTermOverToTheNextOne`.

**Cost.** One candidate fewer. A quorum still gives an absent leader's term to its predecessor, even if that one also leads the following term, because the alternative is a view change.
