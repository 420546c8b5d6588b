# A replaced disk reported the network's pruned heights as lost

Status: fixed. Found by the independent, model-run operator test.

## How it showed

With equal `retention_bytes` everywhere, a replaced disk held all that its peers had. It still counted 2,483 heights as missing and lost after 11 minutes, which fires `FurrowHistoryLost`.

## Cause

A new disk has no pruning marker. Downloaded history is smaller than the peers' copies, so the node had not reached its own limit either.

## Fix

`HistoryResponse` names the last height that the peer lacks because of its limits. Heights that more than f peers with no lower limit have pruned are not counted, and the node reports them onwards in the same way. This changes no download.

Ignoring every leading gap under a size limit was rejected, because it would hide a real loss.

The next independent test broke the first version twice. Peers that had raised their limit still reported their old marker, which hid a real loss; they now report it only if their present limits exclude its heights. And a restored backup failed `inspect verify`; the node now stores the height as its own marker.

A further test hid the same loss behind peers with little free space, which omit their pruned gaps; those now report no marker. It also found a remaining false alarm. A node cannot tell a marker that it took from its peers from one of a lower limit, so it does not report that one after a restart. `HistoryTest.RestartedNodeStillReportsTheHeightsThatItsPeersHadPruned` is expected to fail.

## Tests

`PrunedGapTest.IsNotLostIfMoreThanFPeersWithNoLowerLimitHavePrunedIt` and `HistoryTest.NodeReportsNoHeightsThatItPrunedUnderALowerLimit`.

## Cost

Eight bytes for each answer.
