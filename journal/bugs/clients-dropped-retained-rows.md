# Clients dropped retained rows, or retried an absent account

Status: fixed. Found by the independent, model-run tests `ledger_of_new_account_fails_on_pruning_nodes` and `statement_of_absent_account_times_out`, and by a comparison with 0.4.0.

## How it showed

Once an account's oldest fill was pruned, Python's `iterate_fills` yielded none. `furrow history` printed no row if a later page failed. Python retried the statement of an absent account for 30 s.

## Cause

The confirmation of fill counts, and the command, joined several pages and discarded all at an error. Python took `not_found` for a lagging node.

## Fix

Both deliver what they have, and then report the cause. After `not_found`, Python asks for the account's proof, and yields no row if that shows its absence. A node that backfills or rebuilds its index answers `syncing`, because the clients take `history_unavailable` as final.

## Tests

`test_retained_fills_and_rows_precede_the_error_for_pruned_ones`, `test_statements_of_an_absent_account_are_empty` and `MarketDataTest.MissingHistoryIsReportedAndGivesNoPartialCandle`.

## Cost

If the endpoints have pruned different blocks, Python confirms the last fills in smaller pages.
