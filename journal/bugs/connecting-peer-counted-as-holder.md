# A connecting peer counted as a holder of the history

Status: fixed. Found by `connecting_node_counts_as_holder`, on real processes.

**Symptom.** A waiting key change committed at the moment when an empty successor connected, or a backfilling validator restarted. One holder of four remained.

**Cause.** `HistoryHolders` counted every connected peer that had shown no gap yet. The [voters' rule](early-replacement-retired-last-holders.md) used the same count, so it did not help.

**Fix.** A peer on a new link is no holder until 5 s after it has opened its storage and stopped polling its gap. [last-copies.md](../last-copies.md#peers-on-new-links) has the alternatives and the remaining limit.

**Test.** `HistoryTest.ConnectingPeerIsNoHolderUntilItCouldHaveShownAGap`.

**Failed first attempt.** It treated an unchecked archive as an incomplete one. `restarted_archive_is_replaced` found that the only complete archive could then be replaced for 5 s after its restart, while another archive was backfilling,
because a change only had to spare one of the incomplete archives. Now, while no archive is known to be complete, no change replaces an unchecked one. Listing only the unchecked archives would not suffice: of two that restart together,
either may be the complete one (`ArchiveReportTest.NoChangeReplacesARestartedArchiveThatMayBeTheLastCompleteOne`).

**Cost.** For about 5 s after its restart, a validator neither accepts nor proposes a replacement; `furrow governance submit` retries. No message was added.
