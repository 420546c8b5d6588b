# The ccxt class's pages lost rows

Status: fixed. Found by the independent, model-run tests `ccxt_trade_paging_skips_fills_of_a_block`, `ccxt_candle_paging_ends_at_gap`, `ccxt_trade_page_reads_all_later_trades`,
`ccxt_recent_trades_fail_after_pruning` and `ccxt_null_limit_returns_empty_lists`.

## How it showed

Paging returned 100 of 120 fills. Candles ended at the first gap, and missing history looked like a quiet market. A page of one trade verified all 400 later ones.
On pruning nodes, the trades of the last second failed after 30 s. A `limit` of null gave an empty list. Trades from before an upgrade from 0.4.0 were omitted silently.

## Cause

Nodes page backwards by cursor, and ccxt forwards by time. The class read from the latest row back past `since` and cut the result, also within a block, whose rows share a
timestamp. It dropped `is_complete` and `next_cursor`, and the client retried `history_unavailable` like an outage.

## Fix

[ccxt-paging.md](../ccxt-paging.md) has the design. A query throws `HistoryUnavailableError` once every endpoint has failed and f + 1, or all, lack the history.

## Tests

`test/unit/ccxt-paging.test.js`, `test/localnet/ccxt-pruning.test.js`, and the first two tests of `test/localnet/ccxt-conventions.test.js`, in `clients/typescript`.

## Cost

A page can exceed `limit`. The ledger, the funding history and the order lists fetch one account proof more.
