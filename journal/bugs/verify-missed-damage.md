# A damaged backup verified

Status: fixed. Found by the independent, model-run operator and storage tests.

## How it showed

`furrow inspect verify` passed directories with damaged leading results, a damaged snapshot delta, a damaged segment index or a damaged vote.

## Cause

Leading results were required only with `--from`. The snapshot file and the index files were not scanned, and damage counted only through missing heights.

## Fix

Damage makes the results of all stored, unpruned blocks required. A damaged delta that later records follow is an error. So is a segment index that is complete but invalid, and a damaged vote or piece of evidence, which no download repairs.

## Tests

`InspectTest.DamagedResultsOfTheFirstBlockAreInvalid`, `DamagedDeltaThatAnotherFollowsIsInvalid`, `IndexFileIsInvalidIfDamagedButNotIfIncomplete` and `DamagedVoteIsInvalid`.

## Cost

Verification reads the snapshot twice.
