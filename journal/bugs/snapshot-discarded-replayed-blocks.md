# A snapshot below the end of the stored log stopped the catch-up

Status: fixed. Found by the independent, model-run test of the trading rules.

## How it showed

After all validators restarted, one stayed at "stored log: height 251 of 450" until its next restart. With `snapshot_sync_gap_bytes` at 200,000, that hit 5 of 44 upgrades, and also release 0.3.0.

## Cause

A read of the log ended after a snapshot download had started, and sync sent its blocks to execution. The restore discarded them, although some were above the snapshot. Sync still counted them as sent, and its stall check waited for them.

## Fix

When a download ends, sync continues from the executed height.

## Tests

`CatchUpTest.SnapshotBelowTheEndOfTheStoredLogDoesNotEndTheReplay`.

## Cost

Up to one window of blocks is read or downloaded again after a snapshot.
