# The simulator's heap account had a data race

Status: fixed. It was in the tests only. Found by `RecoveryTest.RepairsAFlippedBitOrACutInEveryFile`.

## How it showed

The test ended once with glibc's "double free or corruption (fasttop)" on a loaded machine, and passed 260 times afterwards.

## Cause

It is inferred from the code, not reproduced. Each allocation of a simulated host holds a reference to a counter of 16 bytes, which was not atomic. The simulator's only other thread, a state's `BackgroundWorker`, frees queue nodes that the simulator's thread
has allocated. A lost update frees the counter early, and a later release frees it again.

## Fix

The counter is atomic.

## Test and cost

There is no deterministic test. Each counted allocation takes two more atomic operations.
