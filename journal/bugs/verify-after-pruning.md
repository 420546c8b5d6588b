# An intact backup of a pruning node did not verify

Status: fixed. Found by the independent, model-run operator and storage tests.

## How it showed

After a restart or an outage, verification failed with "the blocks of heights A to B are missing".

## Cause

Segments are pruned by their last height, and one can hold heights from both sides of another. Verification assumed that pruning leaves no gap.

## Fix

Pruning first records the height in the name of an empty file, which needs no data block on a full disk. Verification requires the heights above it. Inferring that height from the remaining segments would have passed a copy that lacks such a segment although nothing was pruned.

The first version never lowered the marker. The independent, model-run test of this fix showed that damage then passed in heights that were downloaded again, so backfill now lowers it.

A later operator test paused a validator for longer than its retention. Backfill rightly omitted the old part of the outage, but nothing had been pruned there, so the marker stayed below the gap. It now covers omitted heights too.

## Tests

`InspectTest.GapThatPruningLeavesIsValidUnlessItsHeightsAreRequired` and `GapThatBackfillOmitsForItsAgeIsValid`.

## Cost

One fsync of the directory per pruning. A gap that release 0.3.0 left verifies once the node has pruned again.

An fsync for each pruned segment delayed a vote by 550 ms in the simulator, so pruning now selects its segments on a copy of the catalog. ThreadSanitizer then
showed that the copied view must stay alive meanwhile: `PersistentMap` changes a node in place once it is the only owner.
