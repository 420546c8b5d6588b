# An order's status failed although the history was complete

**Found by** the independent, model-run gateway test. Every validator answered `history_unavailable` for an order whose range of 256 ids was spread over 250 large blocks.

**Cause.** The index has one key for each range of ids. The search read all of the range's blocks from the latest backwards, and exhausted its 16 MiB first.
One block above 16 MiB had a similar effect: the placement before it was never read, and the fill totals were `null`.

**Fix.** The closing event is found by the order's own key alone. Ids ascend with the height, so the placement is found by bisecting the range's blocks, in at most 10 reads.
A block counts for at most an eighth of the budget. Exempting indexed blocks from the budget was rejected, because one query could then hold a thread for 256 large blocks.

**Tests.** `IndexedLookupTest.FindsAnOrderWhoseRangeOfIdsSpansManyLargeBlocks` and `HistoryQueryTest.FindsThePlacementBeforeABlockThatExceedsTheReadBudget`.

**Cost.** The bisection's reads are outside the budget.
