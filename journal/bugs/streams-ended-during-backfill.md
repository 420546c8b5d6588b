# A restart of one's own node ended every event stream

Status: current.

## Problem

In an independent, model-run test of the clients, a validator took a snapshot after 30 s down under load. While it backfilled, it ended streams with `history_unavailable`, as for a pruned
height. Both libraries take that as final, so the example bridge exited and paid none of ten withdrawals.

## Fix

While the node syncs or backfills, the code is `syncing`, which clients of 0.5.0 retry too. TypeScript's final error now names each endpoint's cause, which its probe had cleared.

## Tests and cost

`StreamTest.EndsWithATemporaryCodeWhileTheHistoryIsBackfilled`. A pruned cursor is reported only once the backfill has ended.
