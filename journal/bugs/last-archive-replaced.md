# Replacing the last archive lost history

Status: fixed, except for a faulty successor. Found by independent testers on real processes, in about eight variants. `LastArchiveTest` repeats them.

**Symptom.** Where all other validators prune, a change replaced the only one without a retention limit, and the pruned heights were lost. It sufficed that the archive was down, paused, restarting or cut off from the leader,
that its successor had a gap which no connected peer served, or that a leader did not wait.

**Cause.** Each validator inferred the archives from its links and from its peers' requests. A disconnected peer was forgotten, and so was no archive. A peer that had stopped asking for its gaps counted as complete. Voters checked nothing.

**Fix.** A possible archive is replaced only if a complete one remains. Validators report their limit, their completeness and their view of the others in a `HistoryReport`. A leader needs a quorum's views, and a voter its own or f + 1.
A report also keeps a validator that restores its snapshot from counting as a holder. [last-copies.md](../last-copies.md#archives) has the rule and the alternatives.

**Tests.** `LastArchiveTest`, `ArchiveRuleTest`, `ArchiveReportTest`, `HistoryTest.NodeThatRestoresItsSnapshotForLongReportsABackfill` and `test_the_last_validator_without_a_retention_limit_is_not_replaced`.

**Cost.** Only where some validator prunes:

- Each validator sends its peers a report when its view changes, at most four times a second.
- Without another complete archive, a dead archive is replaced after 10 minutes. So is a dead validator with a limit, if too many others have restarted since it died.
- An archive with heights that are lost everywhere is a successor only 10 minutes after its start.
- Validators of 0.5.0 report nothing. They are no successors, and while they and the faulty ones exceed f, only their leaders propose a replacement.

**Open.** A faulty validator that claims to be a complete archive counts as the successor (`LastArchiveTest.FalseClaimOfACompleteArchiveMakesNoSuccessor`).
