# A restart abandoned the compaction backlog

Status: fixed. Found by the independent, model-run operator test.

## How it showed

After a restart under heavy load, 27 to 32 log segments stayed uncompacted, against 2 at the peers.

## Cause

A start examined only the newest 16 log segments.

## Fix

It examines all, at the compaction rate.

## Test

`CompactionTest.RestartResumesALongBacklog`.

## Cost

Each start reads, in the background, the commit records of the log segments that compaction would not shrink.
