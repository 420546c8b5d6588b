# Compaction deleted the repair of a damaged archive

**Found by** the simulator, in one of over 20,000 new seeds: "host 3 has lost its reported results of height 15".

**Cause.** A node repaired a damaged archive record by writing those heights to its log. After a restart the archive's index listed them again, so compaction took the log's copy
for redundant and removed it. Results that were [recomputed because no peer had them](results-damaged-everywhere.md) could be lost again that way.

**Fix.** Compaction reads every earlier archived copy before it relies on it.

**Test.** `CompactionTest.KeepsTheRepairOfADamagedArchiveAfterARestart`.

**Cost.** Each compacted segment decodes the few runs that it shares with its predecessor.
