# Compaction dropped the votes that it could not read

Status: fixed. Found by reading the compactor after the independent, model-run storage test had listed it as a lead.

## How it showed

One read error during a compaction removed three intact votes for good. After the compaction of a segment with a damaged vote, `inspect verify` and `inspect votes` no longer reported the damage.

## Cause

The scan of a segment counts unreadable and damaged bytes as absent. The compactor archived the statements that the scan had found, and deleted the source. Its check for failed reads covered only blocks and results.

## Fix

The compactor applies the check of `inspect votes`, now `check_statement_completeness`, and keeps a segment that fails it. That check also fails after a read error in the segment's last write, which it had taken for a torn tail.

## Tests

`CompactedVoteTest.TransientReadErrorLosesNoVote` and `CompactedVoteTest.DamagedVoteIsStillReported`.

## Cost

A segment with a damaged vote stays beside its archive until it is pruned. One with a read error stays until the next start.
