# A partition during a snapshot download delayed the rejoin by a minute

**Found by** the independent, model-run test of the core. After a partition of 10 s, the validator voted 59 s after the heal. If the quorum needed it, commits resumed after 10.3 s.

**Cause.** The sources' pins had expired for lack of renewals. The node took that for an eviction, and asked for a reserved pin, which starts at the next full minute.

**Fix.** A withdrawal counts as an eviction only if the source's link has been up since its offer or the arrival of its last piece. Requiring recent progress instead was rejected:
on a slow link a piece takes longer than a pin's lifetime, and such a download needs the reserved pin most.

The first fix counted a piece when its check ended. The next independent test paused the process for 10 s, so that the checks ended after the link loss, and the delay returned.

**Tests.** `PinsThatExpireDuringAPartitionCauseNoWaitForAReservedPin` and `ChunksThatAreCheckedAfterALinkLossCauseNoWaitForAReservedPin` of `SlowDownloadTest`.

**Cost.** None.
