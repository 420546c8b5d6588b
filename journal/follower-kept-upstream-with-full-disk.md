# A follower kept an upstream that refused every cancel

**Found by** the independent, model-run operator test. All upstreams' disks were nearly full, and the active one had also used its reserve.
The follower refused every cancel and price for 20 s, although its other upstreams admitted them.

**Cause.** Both levels are reported as `disk_full`. The follower left a failing upstream only for one that reported no refusal.

**Fix.** If all requests of a review failed, it also leaves for one that reports the same refusal. At first a tenth sufficed, and the next independent test showed
that one short delay then moved it to a full upstream (`KeepsANearlyFullUpstreamThatDeliversSomeCancels`). A second level in the report would not cover an upstream that lies or drops requests.

**Test.** `ForwarderTest.LeavesAnUpstreamThatRefusesCancelsForOneWithANearlyFullDisk`.

**Cost.** The failover takes up to two reviews, of 1 s and four requests each. If all upstreams are full, it repeats after each review.
