# Checking indexes and caches

## Problem

Release 0.5.0 had two results that depended on state outside the snapshot: [a hash seed](bugs/price-levels-collide.md) and [a cached margin](bugs/stale-margin-cache.md). The differential tests already compared forked, restored and serial executors, and found neither. They have a few hundred keys and 29-bit hashes, and a wrong cache changes a result only if a request lands within its error.

## Options

| Option | Result |
|---|---|
| A separate build with short hashes | It would compile the project once more in CI, and the process tests could not share it |
| Shorten the hasher's output | It misses the level bug: the books mixed the side into the hash afterwards, which kept all sides apart |
| Shorten the hash inside the index, at run time | Chosen. It costs one AND for each lookup |
| Compare results only | The margin bug needs a request within 1% of the limit, in the right block |
| Recompute each cached value at its use | Chosen. It finds the margin bug in the first seeds of a random flow, in under 2 s |

`DerivedStateOptions` sets both. The reference model's tests, the executor's differential test and all random runs of the simulator use 3 bits and verified caches. The simulator's reference executor keeps the defaults, so it also compares the two. Thirty seeds take 3.9 s of CPU time with the checks and 4.2 s on 0.5.0 without.

A wrong guess: the first random flow passed with the margin bug in place. Its accounts were so far from their margin that the estimate decided every check, and no funding sample ever revalued one. The existing flows have no cheap stale markets at all.

## Audit

Everything that a result reads and a snapshot lacks:

| Derived state | Why no result depends on it |
|---|---|
| The hash indexes of levels, rank segments, owner keys, trade keys, client ids, order ids, positions and sessions | Each compares the whole key; checked with 3 bits |
| The replay filter's fingerprints; the block order's sets of copies and of unsorted sessions | Confirmed in the request log or by id. A collision only sorts a sorted session. Checked with 3 bits |
| Valuations and safety bounds, with their visit costs | Recomputed at each use |
| The allowance from an estimated equity | Used only if any higher equity stores the same points; the reference model has no estimate |
| Leaf hints, free slot hints and predicted slots | Verified against the record, or used for prefetches only |
| Whether an account's orders are sorted by market | The executor sorts before it asks; restores reset it |
| The session and expiry queues, the positions' renewal lists, the sampled key order | Rebuilt in a defined order; checked by restores at random heights |
| `funded_action_count` | It did depend on the cache, and no longer does in the executor |
