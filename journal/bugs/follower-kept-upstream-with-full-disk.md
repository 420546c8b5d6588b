# A follower kept an upstream that refused every cancel

**Found by** the independent, model-run operator test. All upstreams' disks were nearly full, and the active one had also used its reserve.
The follower refused every cancel and price for 20 s, although its other upstreams admitted them.

**Cause.** Both levels were reported as `disk_full`. The follower left a failing upstream only for one that reported no refusal.

**Fix.** `AdmissionReport` tells the two levels apart, and a follower does not use an upstream whose reserve is exhausted. In the first reproduction it now refuses none of 80 cancels, against 6 with the last attempt below.
After a delay of 0.7 s at the only upstream that admits them, it refuses none of 400, against up to 17.

**Failed attempts.** Leaving for any upstream with the same report let one short delay move the follower to a full upstream for the 10 s of the penalty. Requiring a total failure
kept it on a delaying upstream. Letting a total failure override the penalty still refused cancels for about 2 s. That override remains, because the report does not cover an upstream that lies or drops requests.

**Tests.** `ForwarderTest.KeepsADelayingNearlyFullUpstreamIfTheOtherIsFull`, `UsesNoUpstreamWhileItReportsAFullDisk` and `AdmissionTest.ReportsBothDiskLevelsToAFollower`. For a false report,
`ForwarderTest.LeavesAnUpstreamThatRefusesCancelsForOneWithANearlyFullDisk` and `LeavesADelayingNearlyFullUpstreamAndReturnsFromAFullOne`.

**Cost.** One byte in the report.

**Limits.** A false report costs up to two reviews, of 1 s and four requests each. While the link to the only upstream that admits cancels is down, they are refused: for 1.2 s when that link stalled for 2 s.
