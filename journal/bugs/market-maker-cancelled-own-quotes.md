# The example market maker cancelled its new quotes

Status: current.

The independent, model-run client test let one endpoint refuse a requote. The next endpoint accepted it, but `market_maker.py` had sent a cancel-all at the first refusal,
[to remove its old quotes](python-refused-request-executes.md). It printed a quote and had no orders.

It now cancels only if the latest update after 0.5 s is a refusal, and then prints no quote. Old quotes therefore rest 0.5 s longer when all endpoints refuse.
`test_market_maker_keeps_quotes_that_another_endpoint_accepts` fails without the fix.
