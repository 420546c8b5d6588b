# An order joined another market's price level

Status: fixed. Found by the independent, model-run test `bid_and_ask_levels_collide`, and by validators' exit codes on 100 validators at 100,000 orders/s.

## How it showed

One account moved 400 quotes a tick at a time. Validators aborted in `HashIndex::erase_slot` after 0.2 to 1 million replacements, and the chain stopped within 13 s. Under plain benchmark load, six of 100 validators diverged in 3 minutes, and `furrow bench` exited with 0.

## Cause

A level stored its price but not its market and side. The lookup relied on 29 bits of `hash(rank) ^ side * odd` to tell the sides apart, which holds only for equal ranks. A bid and an ask of one price have different ranks, so each such pair collided with a probability of 2^-29, depending on the process's secret seed.

## Fix

A level stores its side index, and the lookup compares the whole key. The quantity is stored as two 32-bit words, so two levels still share a cache line.

Hashing the price instead of the rank would also have been exact, without the field. It was rejected because correctness would still rest on an argument about hash bits, which no test with short hashes can check. See [derived-state-checks](../derived-state-checks.md).

`furrow bench` now exits with 7 if a validator of its own localnet crashes or diverges. On a running cluster it cannot tell that from an injected fault, and names the unreachable endpoints.

## Tests

`DerivedStateTest.LevelsOfOnePriceStayInTheirMarketAndSideWhenHashesCollide`, the planted bug `level_not_identified_by_side`, and `test_bench_fails_if_its_validator_crashes_but_not_if_it_is_killed`. The first case ran 8 million replacements without an exit.

## Cost

A level has 28 bytes instead of 24, in the same 64-byte unit. No format changes.
