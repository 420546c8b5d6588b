# A stop-loss's status omitted the fills of its earlier firings

Status: fixed. Found by the independent, model-run test `rearmed_stop_status_omits_fills`.

**Symptom.** A stop-loss sold 0.5, was armed again, and sold 1.5. In between, Python gave a verified `filled_quantity` of 0. At the end, all clients but ccxt gave 1.5.

**Cause.** The clients had constant totals for a waiting order, and the node read only the last firing's order.

**Fix.** The index has the client order id of each placement and firing of a trigger order. The node follows these back to the first placement, and adds the fills. By its `order_id`, an order keeps its own totals, which ccxt joins itself.
The state does not show whether a waiting reduce-only order has fired, so its totals are `None`. A resting order still has only its own.

**Test.** `test_cancelled_stop_loss_has_only_its_own_fills`.

**Cost.** Two index entries for each trigger order. For an account that has had one, the status of a closed order reads the block of its creation again, and then one block for each firing.
