# Queries of changing state were slow, and unsafe for their callers

Status: replaced by [python-verified-reads.md](../python-verified-reads.md).

The independent, model-run client test made 100 fills per second, with round trips of 0 to 120 ms. Endpoints then rarely give equal answers, and four
callers mishandled the unconfirmed result. Each test below fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one of three endpoints paused, most `fetch_book` calls took 3 s | Each poll waited for `2f + 1` answers | It stops once `f + 1` endpoints have changed their own answers, and does not wait again for an endpoint that has timed out | `test_query_of_changing_state_does_not_wait_for_a_paused_endpoint` |
| `market_maker.py` did not quote in 4 to 8 of 12 rounds, without any fault | `open_interest` differed | Fields are also confirmed one by one, and the example needs only `mark_price` | `test_market_maker_quotes_while_the_open_interest_changes` |
| One false endpoint emptied `iterate_fills` in 5 of 20 calls | Unequal `last_fill_height` values gave a bound of 0 | The value only grows, so the bound is the one that `f + 1` endpoints reach | `test_false_endpoint_cannot_empty_the_fills_of_an_account_that_trades` |
| A false `last_sequence` hid 150 proven fills from a stream | The first endpoint's answer was returned, and its cursor believed | A selection by content was [reverted](unconfirmed-answer-selection.md). A proven event that contradicts an unconfirmed account's cursor raises `StreamError` | `test_proven_event_disproves_the_cursor_of_an_unconfirmed_account` |

The last check cannot apply to every cursor: a program may build one with a low height, and rely on `last_sequence` to skip events.

Answers of earlier rounds now count too, so endpoints with different delays agree more often. From its third round, a poll asks all endpoints at once.
A needed endpoint that refuses each query delays it by five rounds instead of 3 s (`test_query_does_not_wait_for_a_standby_that_refuses_it`).
