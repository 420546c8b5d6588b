# The ccxt class ignored arguments and settings

Status: fixed. Found by the independent, model-run tests in the table.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `ccxt_changed_credentials_trade_on_old_account` | A withdrawal left the previous account | The first call read the credentials for good | Each call compares the configuration, and opens a new client after a change |
| `ccxt_ignores_unsupported_parameters`, `ccxt_withdrawal_drops_a_numeric_tag`, `ccxt_client_order_id_calls_fail` | A subaccount's dead man's switch armed the parent's | Methods did not declare `params` | Every method parses them |
| `ccxt_cancel_ignores_symbol` | A cancel hit another market's order | No cancel action names a market | See below |
| `ccxt_failed_market_reload_blocks_cancels` | Every call repeated a past error | The base class keeps a rejected promise | `loadMarkets` returns the loaded markets, or loads again |
| `ccxt_proxy_setting_is_ignored`, `ccxt_timeout_setting_is_ignored` | A direct connection; a wait of 30 s | The client has its own transport | Proxies are refused, and `timeout` limits each query and request |
| `ccxt_order_book_is_cut_at_24_levels` | 24 of 40 levels | Only 24 have a proof | A higher `limit` is always refused, so that a program fails before the book is deep |
| `ccxt_errors_escape_commonjs_handlers` | No handler matched | ccxt has two builds, each with its classes | The class has two builds too |

A query before each cancel would hold it during a leader's stall, when takers' orders wait in the mempools. So the instance cancels a random id of its own directly, and an order that it has
placed or listed by its order id, which no other market can have. Only any other id is looked up, with proofs, so that a false node cannot suppress the cancel.

## Tests

`clients/typescript/test/localnet/ccxt-conventions.test.js`, and the last test of `test/unit/ccxt-paging.test.js`.

## Cost

Two proofs before a cancel of an unknown id with a symbol. Each of four caches holds up to 100,000 orders.
