# A stop-loss's totals omitted its pruned firings

Status: fixed. Found by the independent, model-run test `pruned_firing_is_omitted_from_totals`.

**Symptom.** A stop-loss sold 0.5 in a block that was pruned, and later 1.5. All clients gave a confirmed `filled_quantity` of 1.5, or 0 after a cancel.

**Cause.** The node cleared the totals only after it had seen the placement that [arms the order again](rearmed-stop-loss-status-omitted-fills.md). That placement is in the earlier firing's block, so both are pruned together. ccxt's lists took a pruned history for an empty one.

**Fix.** The totals are `null` unless the search reaches the first placement, or a trigger order that is not reduce-only. If the pruned history can hold a firing, ccxt's lists take a closed order's totals from its status, and otherwise leave them undefined.

**Test.** "the totals of a stop-loss omit no pruned fills" in `ccxt-pruning.test.js`.

**Cost.** By client order id, an order whose placement is pruned has no totals, even if it fired only once or was only amended. On a pruning node, ccxt's lists can need one more query for each fired stop-loss, and a resting one's `filled` is undefined unless the instance placed it.
