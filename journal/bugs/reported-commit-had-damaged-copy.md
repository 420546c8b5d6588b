# A node reported a commit whose only stored copy was damaged

**Found by** the simulator's check of reported results at each restart, in one of about 3,000 random runs.

**Cause.** After a restart, consensus supplied blocks that the disk already held. Storage did not write them again, because a sealed segment's index listed them, although one record had a flipped bit.

**Fix.** Storage reads the stored copy of each block that is executed again, and writes a new one if that fails.

**Test.** `HistoryServerTest.CommitThatIsExecutedAgainReplacesItsDamagedCopy`.

**Cost.** A replay reads and hashes each block twice, the second time on the log writer's thread.
