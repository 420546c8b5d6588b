# A power loss during compaction was reported as a damaged archive

Status: fixed. Suspected by an independent, model-run test, and shown by `CompactionTest.ArchivedRunWithoutItsCommitIsNoDamage`.

**Symptom.** After a power loss, the repeated compaction reported the archive as damaged, although no data was.

**Cause.** An archived run is followed by its commit record, and a power loss can keep only the run. The check before a compaction read the run's results through a view of that archive alone, which then had no header to verify them with.

**Fix.** That view now has the commits of all segments, and only that copy of the results.

**Cost.** One copy of the catalog's view for each checked run. Only runs that overlap a segment before its compaction are checked.
