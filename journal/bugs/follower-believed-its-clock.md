# A follower took its clock's error for a lag, or for none

Status: fixed. Found by the independent, model-run tests `follower_with_slow_clock_serves_old_state` and `known_follower_with_fast_clock_refuses_queries`.

## How it showed

With a clock 1.9 s slow, a follower served a state that lacked orders of 4.9 s earlier. With one 1.9 s fast, it refused current states.

## Cause

It compared its block's time with its clock, without a margin for `max_clock_skew_ms`.

## Fix

The clock alone decides only where every tolerated clock would agree. Up to `max_clock_skew_ms` below the limit, a query needs a recent poll. Up to that much above it, a poll of f + 1 upstreams lets it pass.

With at most f upstreams, a fast clock has the same inputs as a lag that they hide, so that follower still refuses. Likewise, faulty upstreams can still use a slow clock to hide 2 s more.

## Tests

`FollowerClockTest`.

## Cost

While its block is over about 1 s old by its clock, a follower polls once a second. With fewer than 2f + 1 upstreams, a silent one then turns answers into `syncing`.
