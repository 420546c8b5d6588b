# One bad bit deleted every later record

Status: fixed. Found by the independent, model-run storage test.

## How it showed

After one flipped bit in the open results segment, a start cut 480 kB of valid results. With a different bit on each of four validators, committed results were lost everywhere.

## Cause

A start cut a file at the first invalid byte that no later record showed to have been fsynced. Results segments are fsynced past their writer, so none of their records showed that. The same held for the last group of every other file: a whole download in a backfill segment, or a whole compaction in an archive.

## Fix

A file cannot show whether its last group was fsynced, so setting the flag in results segments would have fixed only one case. A start now cuts only what follows the last valid record.

Keeping everything is not enough in the log, where a power loss can leave a hole:

- The hole can hold a commit that was reported because the previous safety record derives it. The start therefore also derives a commit from the last safety record before the hole.
- A commit after the hole would make the start forget the stored block whose commit is in the hole. If that happened on every validator, none could supply the block. Such commits stay in the file, but consensus repeats them.

A vote after the hole counts, which can only make the validator sign less.

## Tests

`RecoveryTest.BitFlipInTheOpenResultsSegmentKeepsTheLaterResults`, `BitFlipInTheLastFsyncedGroupKeepsItsLaterCommits` and `HoleBeforeTheLastVoteKeepsThatVoteAndTheReportedCommit`.

## Cost

A hole from a power loss stays in its segment until compaction or pruning.
