# After heavy load, backfill omitted history within `retention_bytes`

**Found by** the independent, model-run test of the storage fixes, by reading and on a build with a smaller constant. At full scale it needs 2^20 heights, or 87 minutes.

**Cause.** The size of the history above a gap was extrapolated from the last 2^20 heights. After above-average load, a node below its limit took an old gap for one beyond it: it downloaded
nothing and reported no missing height. Replacing all disks in turn would then have lost those heights.

**Fix.** Retention sums all segments. Only the answer to a peer, which chooses between blocks and a snapshot, is still extrapolated.

**Test.** `SegmentTableTest.RecentLoadDoesNotInflateTheSizeOfALongRange`.

**Cost.** While a gap exists, each check visits the segments above it.
