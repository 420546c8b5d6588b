# The status by client order id omits waiting trigger orders and a resting order's earlier firings

Status: open. Found by reading the code, and confirmed on real processes by the two tests below.

| Symptom | Cause in `get_client_order` | Test |
|---|---|---|
| Plain HTTP shows an older order as `cancelled` while a trigger order with its id waits. The clients show `waiting` | It searches only the book and the history | `test_http_status_shows_no_older_order_while_a_trigger_order_with_its_id_waits` |
| A stop-limit filled 1 in its first firing, and rests after its second. `filled_quantity` is 0, and 1 after a cancel | Only a closed order gets `add_earlier_firings` | `test_status_of_a_resting_fired_order_includes_its_earlier_firings` |

No fix was attempted, because neither is local to the route, and the manual describes both results. The first needs a new status in a response that programs decode strictly.
For the second, an open order's `filled_quantity` is a field of the proven state, and ccxt adds the earlier firings itself, so it would count them twice.
