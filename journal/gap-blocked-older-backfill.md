# One gap at the peers stopped the backfill of everything older

**Found by** the independent, model-run storage test. With 25 s of history removed from three validators, the fourth downloaded nothing below that gap.

**Cause.** Backfill learned what peers had only by failing. When the top height of its gap was unavailable, it skipped the whole gap.

**Fix.** A `HistoryRequest` asks each peer which of the missing ranges it holds, and each step downloads claimed heights from their holders. Bisecting by
failed downloads was rejected: each probe costs a 3 s stall, and finds no short range between two gaps.

**Test.** `HistoryTest.GapAtAllPeersDoesNotBlockOlderHeights`.

**Cost.** One small request to each peer per second during a backfill, and per 20 s while heights are lost.
