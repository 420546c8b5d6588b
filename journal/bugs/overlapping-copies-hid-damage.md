# A newer copy of a run's first height hid the run's damage

Status: fixed. Found by the independent, model-run storage test.

## How it showed

After a repair over a slow link, a node was ready with `missing_height_count` 0, but lacked 13 to 128 heights. After a backfill, the scan that follows a start missed the damage in most runs.

## Cause

Backfill steps overlap, because each ends at a peer's certificate. The read retry and the scan both tested an entry by reading its first height, which selects the newest copy of that height: another entry.

## Fix

`History::is_readable` reads every copy that would serve one of the heights. The read retry, the compactor and the backfill use it. The scan reads from the first height that the entry serves, and also reads the copy that replaces a damaged one.

## Tests

`OverlappedRunTest.ScrubFindsTheDamage` and `OverlappedRunTest.ReadRetryDoesNotRestoreIt`.

## Cost

One index lookup for each scanned height.
