# The Python client believed one endpoint's state

Status: replaced by [python-verified-reads.md](../python-verified-reads.md).

The independent, model-run client test raised the mark price in one endpoint's answers, and `market_maker.py` bought at 1089.50 with the mark at 1000.
Balances, orders and omitted history passed in the same way. State has no proof, and a query took the first answer.

A query now needs `f + 1` equal answers. History compares the heights of a page between `f + 1`
endpoints, and takes the proofs from one. The example quotes only from confirmed values. A book's time is limited by the proven time.

## What remains

No query selects a height, so state that changes in every block may never be equal on `f + 1` endpoints. With 200 orders/s on the account, 0 of 45
reads were unconfirmed on 4 validators, and 9 of 45 on 31. Raising an error would fail busy traders without any fault. A median of each field would
mix heights, such as a position with another state's sequence number. So such a result is one endpoint's, with `is_confirmed` false.

A list in such a result has a test that is expected to fail. [python-stream-audits.md](python-stream-audits.md) covers streams.

## Tests and cost

`test_false_endpoint_changes_no_answer` and `test_market_maker_quotes_around_the_confirmed_mark_price` fail without the fix. The table has the range
of the medians of three alternating runs, in ms. The client and all validators shared four cores of a loaded machine, on loopback, with 250 ms blocks.

| Query | 4 validators, before | After | 31 validators, before | After |
|---|---|---|---|---|
| An idle account | 3 to 4 | 4 to 5 | 2 to 5 | 5 to 21 |
| An account with 200 orders/s | 2 to 4 | 9 to 12 | 6 to 17 | 63 to 134 |
| 400 markets | 10 to 13 | 17 to 22 | 8 to 28 | 58 to 119 |
