# A refused isolated order kept its margin, and a close reported margin that had returned

Status: fixed. The first was found by the independent, model-run test `python_refused_isolated_order_keeps_margin`, and the second by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In Python, each refused order added its 500 to a position with a margin of 200 | `RequestRefusedError` is final, but a subclass of `OutcomeUnknownError` | It counts as a failure | `test_refused_order_adds_no_margin` |
| Of two concurrent closes, one raised `MarginTransferError` or exited with 10, in all three clients | Both read the withdrawable amount, and the second transfer was rejected | After a rejection, an empty subaccount is a success | `test_close_succeeds_if_another_close_returns_the_margin_first` |

Closes after partial fills, stop-losses and liquidations, with open orders and without liquidity gave the same, documented results in all three clients.

**Cost.** One query after a rejected transfer.
