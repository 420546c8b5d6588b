# The ccxt class ignored arguments and settings

Status: fixed. Found by the independent, model-run tests in the table.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `ccxt_changed_credentials_trade_on_old_account` | A withdrawal left the previous account | The first call read the credentials for good | Each call compares the configuration, and uses one client for each set of credentials |
| `ccxt_ignores_unsupported_parameters`, `ccxt_withdrawal_drops_a_numeric_tag`, `ccxt_client_order_id_calls_fail` | A subaccount's dead man's switch armed the parent's | Methods did not declare `params` | Every method parses them |
| `ccxt_cancel_ignores_symbol` | A cancel hit another market's order | No cancel action names a market | See below |
| `ccxt_failed_market_reload_blocks_cancels` | Every call repeated a past error | The base class keeps a rejected promise | `loadMarkets` returns the loaded markets, or loads again |
| `ccxt_proxy_setting_is_ignored`, `ccxt_timeout_setting_is_ignored` | A direct connection; a wait of 30 s | The client has its own transport | Proxies are refused, and `timeout` limits each query and request |
| `ccxt_order_book_is_cut_at_24_levels` | 24 of 40 levels | Only 24 have a proof | A higher `limit` is always refused, so that a program fails before the book is deep |
| `ccxt_errors_escape_commonjs_handlers` | No handler matched | ccxt has two builds, each with its classes | The class has two builds too |

The first attempt lost cancels after a `RequestTimeout`, as two further independent tests showed:

- `ccxt_timeout_change_drops_cancel`: any changed setting opened a new client and closed the old one, with its undecided cancel. Settings and endpoints now change in the running
  client. The client of earlier credentials stays open until its cancels' deadline, and serves them if they return.
- `ccxt_cancel_misses_edited_order`: a cancel with a symbol named a cached order id, which an undecided edit replaced. The fallback was a second request, which the timeout prevented.
  A trigger order's cancel had the same flaw. A cancel now always names the client order id, and one action covers both kinds unless the instance knows the order as a plain one.

A query before each cancel would hold it during a leader's stall. So that fix looked up only an id that the instance had last seen in another market.

A third review, now in `ccxt-cancels.test.js` and `ccxt-conventions.test.js`, found three defects in it:

- After a restart, or after a rejected duplicate id had overwritten the cache, `cancelOrder` with a wrong symbol removed another market's stop-loss. No cache can tell the market of an id that another program may reuse.
  Each id but the instance's own random ones is now looked up, for at most a third of `failoverTimeoutMs` or `timeout`. Only a proof refuses the cancel, and a failed or late lookup lets it proceed.
- With `settings.trustedEpochId`, any change of a setting made every call throw `unknown option`, because that option reached `resolveSettings`. It now goes only to the client's constructor, and a changed id opens another client, as a changed chain id does.
- A removed endpoint kept getting orders, because its connection stayed the target. `Sender.requireTarget` now drops a target that is not among the endpoints.

That left the symbol ignored whenever the lookup took over 1 s. Now a late or failed lookup lets the cancel proceed only if this instance's last result or proof showed the order in that market. A rejected duplicate is neither.
Any other cancel waits for the lookup, and fails with it: the error says that a cancel without a symbol needs none. `ccxt-cancels.test.js` had asserted that such a cancel is sent unchecked.

That lookup still believed one endpoint's unverified status, so a false `not_found` permitted the cancel in `ccxt_false_status_permits_cancel_in_other_market`. An order that the instance has not seen in that market is now checked against proofs alone.

The first attempt downloaded all open orders for each such cancel. `ccxt_concurrent_cancels_download_all_orders` found that 100 concurrent cancels then took 17 s with 5,000 orders, and that 99 failed with 20,000.
Now the lookup asks for the proof of that one order, then for the account's trigger orders. Only if both lack it does it download all orders, and concurrent cancels share that download. The 100 cancels take 0.3 to 0.4 s with 20,000 orders.

## Tests

`clients/typescript/test/localnet/ccxt-conventions.test.js`, `ccxt-cancels.test.js`, and the last test of `test/unit/ccxt-paging.test.js`.

## Cost

A cancel with a symbol and an id that the instance has not generated waits for one query, or two for a trigger order. If they stall, it waits 1 s by default for an order that it has seen in that market, and otherwise fails with them.
For an id that it has not seen and that is not open, it downloads all open orders. A shared download can predate the call, so a false `not_found` still hides an order that was placed during it.
No action names both a market and an id, so another program that reuses the id in another market after the last check still loses that order.
Each cache holds up to 100,000 orders.
