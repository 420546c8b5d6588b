# A validator without its state reported a committed fill as expired

Status: fixed before any release. Found by the independent, model-run test `released_state_reports_fill_as_expired`.

## How it showed

A validator with a stalled disk [dropped its state](restores-held-several-states.md) for a downloaded one. A client then resent or watched an order that had filled, and got `expired`. The same node later answered `committed`.

## Cause

The gateway calls a tracked request expired once a block's time passes its expiry. That is right only because it first looks each new request up in the state. Without a state it tracked the request unchecked,
and the commits that storage had queued before the release still advanced the time.

## Fix

No request expires while the state is released. The downloaded state decides every tracked request once it is durable.

## Test

`ReleasedStateTest.CommitThatStorageHadQueuedCallsNoExecutedRequestExpired`.

## Cost

A request that really expires during those queued commits gets its answer only after the restore.
