# A new size limit pruned results that it covers

**Found by** the independent, model-run operator test. A new `retention_bytes` of 200 MB cut a history of 249 MB to 66 MB on every validator, and 73 of the last minute's 120 results became unknown.

**Cause.** The limit reduces only the size of new segments. Pruning removed an older one of up to 256 MiB for any excess.

**Fix.** A segment stays if its removal would leave the history more than an eighth, and more than two segments, short of the limit. A nearly full disk still removes it, because the limit must recover such a disk.

**Test.** `RetentionTest.NewByteLimitKeepsALargeSegmentUntilItsHeightsAreBeyondTheLimit`.

**Cost.** After a limit is set or lowered, the history can exceed it by one old segment.
