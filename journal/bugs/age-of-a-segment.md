# Age retention pruned the batches of a recent block

Status: fixed. A lead of the independent, model-run operator test, which a unit test then reproduced.

## How it showed

After a vote and a restart, a block that was seconds old was pruned under a limit of 1,000 s.

## Cause

A segment had the time of its last commit record, or 0 without one, although later commits needed its batches.

## Fix

A segment has the time of the last block that needs it.

## Test

`RetentionTest.SegmentWithOnlyTheBatchesOfARecentBlockIsKept`.

## Cost

One cached index lookup a second.
