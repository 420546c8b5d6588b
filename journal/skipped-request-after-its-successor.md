# A skipped request executed after its successor

Status: current.

The independent, model-run cluster test sent two replacements of one order over one connection, without ordered requests and with no fault. A block skipped the first for lack of allowance, and executed
the second. The validator then broadcast its uncommitted requests, and the second copy of the first set the old price. It must broadcast them, because their block may be abandoned.

| Option | Verdict |
|---|---|
| Reject a request beyond its allowance instead of skipping it | Empty accounts could fill the request log and the history, and a faulty leader could end any rate-limited cancel |
| Rely on [ordered requests](order-after-its-cancel.md) | A program with its own nonces would keep the bug |
| Remember skipped requests in a table of fixed size | Chosen |

In [rules version 4](../docs/exchange-rules.md#overtaken-requests), a copy that arrives after a successor has executed is rejected as `rate_limited`. Copies that keep their order execute, and so do cancels.
A first version also rejected 8 to 60 of 3,300 new orders in a burst with `retry_refused_orders`, so two requests that only place orders can still change their order.
Two programs that share an account count as one, so such a rejection can be needless. A record can be overwritten: after 1,000 other skips, with a probability of 0.4%.

The test is `CancelBarrierTest.SkippedRequestTakesNoEffectAfterItsSuccessor`. The table takes up to 11 MiB, plus 32 bytes for each account. An unordered request reads one more record,
and a skipped one is hashed once more.
