# Pruning twice removed more than pruning once

Status: fixed. Found by the independent, model-run operator test.

## How it showed

While the chain was paused, nodes pruned to 11 to 24% of `retention_bytes`. 36 of the newest 62 results were then on no validator.

## Cause

Pruning assumed that the history index shrinks in proportion to the history. It ran every second, and the index removes files only when a block commits, so each run charged the whole old index to the remaining history.

## Fix

The limit now counts the index files whose last height is still stored, which their names give. That size depends only on the files, so a repetition or a restart removes nothing more. Remembering the previous run's estimate would not have survived a restart. The first case now keeps 87 to 93% of the limit.

Two related mistakes went with it. Segments of 256 MiB made a limit of similar size keep nearly nothing or too much, so the limit now bounds the segment size. An index file that ended at a restored snapshot's height was never removed, and kept all later ones, because that height's header outlasts pruning.

## Tests

`RetentionTest.RepeatedPruningWithAnUnchangedIndexRemovesNoMore`, `RetentionTest.ByteLimitBelowTheSegmentSizeKeepsMostOfTheLimit`, `IndexTest.RemovesARunThatEndsAtTheRestoredSnapshot`.

## Cost

While the chain is paused, the index files of pruned heights stay on top of the limit.
