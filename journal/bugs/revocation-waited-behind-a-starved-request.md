# A revocation waited behind a request that the thief starved

Status: fixed in the Python and TypeScript clients, except for a known issue. Found by an independent, model-run test of [the chain's fix](thief-blocked-its-revocation.md).

## How it showed

A thief spent each action of the allowance as it refilled. After `[CancelAll, ScheduleCancelAll]`, or a repeated revocation of another key, the owner's revocation waited for 60 s, and failed in 3 of 5 runs.

## Cause

The earlier request released nothing, so it needed allowance, and the revocation was ordered behind it. The clients ended only the cancels of absent orders, and only a `CancelAll` repeated a schedule.

## Fix

A cancel is free if it has a target, and now void if it has none. That also covers a `CancelAll` and a revocation. A revocation repeats the latest schedule, which makes the earlier ones void.
Nothing of that is void while a key awaits its revocation, because a thief can add orders until then. The command line sends one request for each process, so nothing precedes its revocation.

| Rejected | Why |
|---|---|
| Let the revocation pass | It would supersede cancels that have targets |
| Append all earlier cancels to it | With more than 4 actions it needs allowance itself |

## What stays open

- A repeated revocation with a `CancelAll` also removes that key's trigger orders. A proven state does not name their keys, so the request is not void while any exists.
- No cancel is void until the earlier orders and payments have expired, which takes up to 20 s.

## Tests and cost

`test_revocation_waits_for_no_request_that_needs_allowance`, the two tests after it, and one in `session.test.js`. On four validators, the two cases now take 1.9 and 2.3 s.

A `CancelAll` or a revocation that lacks both allowance and a target now fails after 2 s if a later request waits for it.
