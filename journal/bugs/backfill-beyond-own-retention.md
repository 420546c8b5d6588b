# A node backfilled the history beyond its retention, and not that within it

**Found by** the independent, model-run operator test. A node with only an age limit of 30 s downloaded its peers' history oldest first, and never served the last results before its disk was replaced.

**Cause.** A peer counted as pruning earlier if either of its limits was lower, even a size limit that it never reached.

**Fix.** A `HistoryResponse` states the age and size of the history from its first height on. If each node has one higher limit, the peer prunes earlier only if
the requester's limits cover that history. Requiring both limits to be higher would undo [an earlier fix](archive-follower-lost-available-history.md).

**Test.** `HistoryTest.PeersSizeLimitCausesNoBackfillFarBeyondTheNodesAgeLimit`.

**Cost.** Two integers in peer protocol version 4. A pruning server makes two index lookups and a size estimate for each request, and charges 128 KiB for them.
