# A failed read prevented a start, or made compaction delete good records

Status: fixed. Found by the independent, model-run storage test; the compaction case was its lead, which a unit test then reproduced.

## How it showed

One unreadable sector in the snapshot or an unsealed segment made every start exit with 4. After a transient read error in a running node, heights stayed missing until a restart, and compaction deleted their results or batches.

## Cause

The start returned every read error. A running node removed the heights from the catalog, and compaction took the catalog for the whole content of a file.

## Fix

The scan treats an unreadable page as damage. Its segment gets no index file and is not cut, compacted or pruned, so a later start finds the records if the error has passed. Compaction keeps each file in which a read has failed, and each log segment to which such a file may refer. Heights without another copy are read again every 5 s.

## Tests

`RecoveryTest.ReadErrorInAnyFileAllowsAStartAndDeletesNothing`, `RecoveryTest.HeightsReturnWhenAReadErrorEnds`, `CompactionTest.TransientReadErrorInAnySegmentDeletesNothing`.

## Cost

A segment that had a read error at the start stays until it is readable or the operator removes it.
