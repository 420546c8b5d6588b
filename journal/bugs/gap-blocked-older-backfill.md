# One gap at the peers stopped the backfill of everything older

**Found by** the independent, model-run storage test. With 25 s of history removed from three validators, the fourth downloaded nothing below that gap.

**Cause.** Backfill learned what peers had only by failing. When the top height of its gap was unavailable, it skipped the whole gap.

**Fix.** A `HistoryRequest` asks each peer which of the missing ranges it holds, and each step downloads claimed heights from their holders. Bisecting by
failed downloads was rejected: each probe costs a 3 s stall, and finds no short range between two gaps.

The first version was incomplete, as an independent, model-run test of it showed. A step that ended inside a commit of several blocks needed the results of
all of them, so one lost result made the same step fail for ever. Results are now required only within the step, and a failed step's heights are tried again only after all others.
A block whose results no peer has is downloaded alone, since it is the means to recompute them.

**Tests.** `HistoryTest.GapAtAllPeersDoesNotBlockOlderHeights`, `LostResultBlocksNeitherItsOwnBlockNorTheRestOfItsCommit` and `ClaimedHeightThatNoPeerServesDoesNotBlockOlderOnes`.

**Cost.** Two small requests to each peer per second during a backfill, and per 20 s while heights are lost.
