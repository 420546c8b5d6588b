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

**Three gaps in that fix,** found by independent tests on real processes:

| Test | Cause | Fix, and its test |
|---|---|---|
| `archive_is_replaced_after_all_limits_are_removed` | With the archive down and the others restarted without limits, nobody knew of a limit, so no rule applied | Heights that no peer serves also start the reports. `LastArchiveTest.IsNotReplacedAfterAllOthersRemoveTheirLimits` |
| `archive_is_replaced_behind_one_broken_link` | A successor without a link to the running archive called its gap lost after 10 minutes | That timeout does not run while f + 1 views list a complete archive to which it has no link. `LastArchiveTest.ArchiveWithoutALinkToTheCompleteOneIsNoSuccessorAfterTheTimeout` |
| `replacement_of_old_release_validator_never_commits` | A pruning validator of 0.5.0 reports nothing, so it stayed a possible archive, and voters refused its release's leaders | A peer without a report is asked for its limits after 2 s. `ArchiveReportTest.PeerWithoutAReportIsAskedForItsLimits` |

The second has a cost: a faulty validator that claims to be complete and refuses every successor's link delays its replacement until the operators disconnect it. An archive of 0.5.0 can be replaced only beside an upgraded one.

**Open.** A faulty validator that claims to be a complete archive counts as the successor (`LastArchiveTest.FalseClaimOfACompleteArchiveMakesNoSuccessor`).
