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

## What the first attempt missed or caused

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `ccxt_rearmed_stop_loses_its_fills` | `filled: 0` after 0.4 had filled; a waiting stop was `canceled` | Each firing was another order | `trigger-firings.ts` joins them. No event links them, so it compares the id, the terms, and the new trigger price with the firing's mark price |
| `ccxt_open_orders_take_hundreds_of_queries` | 18 s, and orders that were cancelled 16 s before | Small pages, read after the proof without a deadline | Pages of up to 1,000 rows: 1.2 s. A proof waits at most 1 s, and the search continues for later calls. A call with a filter waits for it, and then proves again |
| `ccxt_open_orders_ignore_archive` | A refusal, although an archive was listed | One node's answer was cached for good | Every endpoint is asked, and again after 60 s |
| The same review | `fetchOpenOrders(symbol, since)` was refused, unlike in 0.5.0; pruning silently shortened a page | An unknown time was an error; a short page had no mark | Undated orders are listed; the rows have `info.isPageComplete: false` |
| The same review | A reduce-only order for 5 of a position of 0.5 had `remaining: 5` | The cancelled excess was counted | An open order's amount is what has filled and what rests |

A third review found two defects in those fixes:

- `fetchOpenOrders(symbol, since)` returned no orders on pruning nodes (`ccxt-pruning.test.js`). It dropped undated orders if an endpoint served any page at `since`, but a pruning node serves an empty page with a cursor, and an archive can have a later gap.
  The inference is deleted: an undated order is always listed, even if it is older than `since`.
- A stop-loss that the chain splits into exempt and budgeted lots showed only its last firing's fills (`ccxt-orders.test.js`). The link demanded a cancelled remainder and a trigger price one tick beyond the mark price, but a split or blocked firing keeps the price, and an unpaid retry moves it further.
  Those prices alone would also match a reuse of the id, so the successor's `trigger_order_placed` must be in the firing's block. That costs one block query for each such candidate.

## Tests

`clients/typescript/test/localnet/ccxt-conventions.test.js`, `ccxt-orders.test.js` and `ccxt-pruning.test.js`.

## Cost

`fetchOrder` of a closed order reads one page of the trigger history. An order that the instance has not placed costs one search of the order history, usually one request.
No query gives the placement time of a trigger order, so only the instance that placed it can filter it by time, and any other always lists it.
A reduce-only trigger order of another instance costs one read of the trigger history, back to the previous use of its id. Until that ends, its `filled` is undefined.
