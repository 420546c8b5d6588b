# The repair of an archived run dropped the downloaded blocks

Status: fixed. Found by the independent, model-run storage test.

## How it showed

A client's query found one inverted bit in a follower's archive. The follower downloaded the heights, served the fill and reported a complete history. After the validators had pruned and the follower had restarted, the fill was `unknown` on every node.

## Cause

One record holds a run's blocks and results, but a failed read of the results discarded only the results' entry. The backfill then dropped the downloaded blocks, because the catalog still listed a copy. No result is served without its commit.

## Fix

A failed read of a run discards both entries. The backfill also reads each listed copy before it drops a downloaded one, since damage often extends to neighbouring records.

## Tests

`DamagedRunTest.ReadOfItsResultsAlsoMarksItsBlocksAsMissing` and `DamagedRunTest.DownloadReplacesItAlthoughNoReadHasFoundTheDamage`.

## Cost

A download of results alone reads their stored blocks once.
