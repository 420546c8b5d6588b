# A skipped request executed after its successor

Status: open for programs without ordered requests.

The independent, model-run cluster test sent two replacements of one order over one connection, without ordered requests and with no fault. A block skipped the first for lack of allowance, and executed
the second. The validator then broadcast its uncommitted requests, and the second copy of the first set the old price. It must broadcast them, because their block may be abandoned.

| Option | Verdict |
|---|---|
| Reject a request beyond its allowance instead of skipping it | Empty accounts could fill the request log and the history, and a faulty leader could end any rate-limited cancel |
| Rely on [ordered requests](order-after-its-cancel.md) | Chosen. A program with other nonces keeps the bug |
| Remember skipped requests in a table of fixed size, and reject a copy after a successor | Built in the commit "exchange: reject a skipped request's copy after its successor", and removed |

The table fixed the case, but the chain cannot tell a successor from another program's request. It rejected 8 to 60 of 3,300 new orders in a burst with `retry_refused_orders`. With new orders exempt, the independent, model-run retest
still saw 7 to 10 of 40 withdrawals rejected, from four shell loops on one rate-limited account. `CancelBarrierTest.SkippedRequestTakesNoEffectAfterItsSuccessor` is an expected failure.
