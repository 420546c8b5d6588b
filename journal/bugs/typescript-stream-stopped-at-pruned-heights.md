# TypeScript's streams could not pass pruned heights

Status: fixed. Found by the independent, model-run test `typescript_stream_stops_at_pruned_heights`.

**Symptom.** On pruning nodes, an idle account's cursor and the withdrawal stream's default cursor gave `UnavailableError`, although every event was retained.

**Cause.** The client subscribed only at the cursor's height.

**Fix.** After `history_unavailable`, it bisects for the node's first retained height and subscribes there, as Python does. The next event's sequence number or link proves that none was skipped; otherwise the refusal stands.

**Test.** "a stream passes over pruned heights only if they had none of its events", in `ccxt-pruning.test.js`.

**Cost.** About 25 requests to each endpoint that has pruned the cursor's height.
