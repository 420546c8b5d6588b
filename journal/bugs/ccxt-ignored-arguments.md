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

A query before each cancel would hold it during a leader's stall. So only an id that the instance has last seen in another market is looked up, and only a proof refuses the cancel.

## Tests

`clients/typescript/test/localnet/ccxt-conventions.test.js`, `ccxt-cancels.test.js`, and the last test of `test/unit/ccxt-paging.test.js`.

## Cost

The symbol of a cancel is not checked for an id that the instance has neither placed nor listed. An open connection to a removed endpoint carries requests until it fails.
Each cache holds up to 100,000 orders.
