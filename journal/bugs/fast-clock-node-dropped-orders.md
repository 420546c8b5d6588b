# A validator with a fast clock was ready, and let orders expire

**Found by** the independent, model-run cluster test. With a clock 4 to 10 s fast, a validator passed `/readyz`, took each order with a lifetime of 3 s for expired, and only watched it.

**Cause.** The gateway reported a fast clock only from 12 s, because slow commits also make blocks look old.

**Fix.** If the validator casts no vote, 5 s of commits that are all over `max_clock_skew_ms` old suffice. It then refuses orders as `clock_skew`.

**Test.** `CommitClockTest.DetectsASmallerSkewThatPreventsItsVotes`.

**Cost.** None.

**Followers** have no votes that show the error, and cannot tell it from lag. After 5 s of commits older than `max_clock_skew_ms`, a follower refuses as `clock_skew` only the requests that have expired
by its clock but not by its latest block, which it would not have forwarded (`LaggingFollowerTest.RefusesOnlyTheRequestsThatItsFastClockExpires`). A follower that lags as much
gives the same temporary refusal to a request that has really just expired.
