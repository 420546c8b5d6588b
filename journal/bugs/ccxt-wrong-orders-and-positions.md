# The ccxt class misreported orders, markets and positions

Status: fixed. Found by the independent, model-run tests in the table, and by reading the class against ccxt's structures.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `ccxt_cancelled_stop_loss_is_reported_as_filled`, `ccxt_cancelled_stop_loss_is_unavailable_on_pruning_nodes` | A cancelled stop-loss was `closed`, or unavailable | The trigger history was read only after `not_found` | Whichever ended last answers; within a block, by sequence number |
| `ccxt_edit_reports_open_stop_loss_as_not_found` | `OrderNotFound` for a live stop-loss | `replace_order` knows only the book | Proofs give the cause, and nothing is sent |
| `ccxt_history_keeps_amount_of_reduced_order` | Amount 5 after a reduction to 2 | `original_quantity` was preferred | The amount is the filled, resting and cancelled quantity |
| `ccxt_open_orders_have_no_timestamp` | No `timestamp`; `since` was ignored | The state has no placement time | A cached search of the order history |
| `ccxt_symbol_moves_to_a_newly_listed_market` | An order for `M0-PERP` rested in `M0` | Both had one symbol | The later market's base gets its index |
| `ccxt_reused_exchange_loses_listed_market` | No cancel in a listed market after `close()` | A new client knows only the genesis | An unknown market is fetched |
| `ccxt_market_omits_minimum_cost`, `ccxt_position_lacks_leverage_and_margin` | Undefined limits and margins | Never set | Set, and passed through `safePosition` |
| By reading | No isolated position, no waiting trigger order in `fetchOrders`, no fill in the result of `editOrder`; a fired trigger order could be `rejected` | Never read | Read |

## Tests

`clients/typescript/test/localnet/ccxt-conventions.test.js` and `ccxt-pruning.test.js`.

## Cost

`fetchOrder` of a closed order reads one page of the trigger history. An order that the instance has not placed costs one search of the order history, usually one request.
No query gives the placement time of a trigger order, so only the instance that placed it can filter it by time, and any other refuses.
