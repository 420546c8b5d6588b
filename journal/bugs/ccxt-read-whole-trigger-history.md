# ccxt read an account's whole trigger history, and ignored its timeout

Status: fixed. Found by the independent, model-run tests `ccxt_stop_lookup_reads_whole_trigger_history` and `soak_queries`.

**Symptom.** After 32,000 ended stop orders, at a round trip of 50 ms and with `timeout: 5000`, a new instance's `fetchOrder` and `fetchOrders` took 20 s each. `fetchOrders` could list one id as both closed and open. A waiting stop-loss whose earlier firings were pruned had `filled: 0`, and a liquidation's fill had `order: "0"`.

**Cause.** Only the end of the history showed that a trigger order had no earlier firing, and a pruned block counted as that end. `timeout` limited only each page. `fetchOrders` compared its rows with an older account by trigger id, which each firing changes.

**Fix.** `trigger-history` takes a `client_order_id`, which the index already had. Beyond 1,000 records, ccxt asks by id. The two calls take 1.0 and 1.9 s. Each call that reads a history ends with `RequestTimeout`; its read continues and fills the caches.
`fetchOrder` takes a closed order's totals from the node. A waiting order's `filled` is undefined if its history ends at a pruned block. `fetchOrders` omits a waiting order that a row with the same id and a later trigger id continues.

A status query by id was tried first. It bounds only a stop-loss whose id is unused, and no fired one. The trigger ids give no bound either, because the history is ordered by the end of an order.

**Test.** "no lookup reads a long trigger history to its end, and each has a timeout" and its neighbours in `ccxt-orders.test.js`, and `ccxt-pruning.test.js`.

**Cost.** Beyond 1,000 records, two round trips for each fired stop-loss in a list. On pruning nodes, `filled` is undefined for each waiting stop-loss that another instance has placed. A history that needs longer than `timeout` needs a narrower range or a retry.

**Fixed later.** A list's row of a fired stop-loss [omitted the fills of pruned firings](stop-loss-totals-omitted-pruned-firings.md).
