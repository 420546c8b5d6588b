# A follower kept an upstream that refused every cancel

**Found by** the independent, model-run operator test. All upstreams' disks were nearly full, and the active one had also used its reserve.
The follower refused every cancel and price for 20 s, although its other upstreams admitted them.

**Cause.** Both levels are reported as `disk_full`. The follower left a failing upstream only for one that reported no refusal.

**Fix.** It also leaves for one that reports the same refusal. An independent test showed that one short delay could then move it to a full upstream for the 10 s of the penalty. Requiring a total failure
kept it on a delaying upstream, as the next test showed. Now a total failure only overrides the penalty, so it returns after one review. Cancels are refused until then, which is the expected failure in
`LeavesADelayingNearlyFullUpstreamAndReturnsFromAFullOne`. A second level in the report would prevent that and was not tried; it would not cover an upstream that lies or drops requests.

**Test.** `ForwarderTest.LeavesAnUpstreamThatRefusesCancelsForOneWithANearlyFullDisk`.

**Cost.** The failover takes up to two reviews, of 1 s and four requests each. If all upstreams are full, it repeats after each review.
