# A node with a truncated segment looked complete

**Found by** the independent, model-run operator test. After `cp` had truncated a segment, the node was ready with no missing height, while a fifth of them were unavailable until the scrub arrived.

**Cause.** A start trusted a sealed segment's index.

**Fix.** It scans a segment that is shorter than its index says.

**Test.** `RetentionTest.HeightsOfATruncatedSealedSegmentAreMissingBeforeAnyRead`.

**Cost.** One `open` and `fstat` for each segment at a start.
