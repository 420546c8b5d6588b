# An unanswered host name delayed an order by 10 s

In the independent, model-run client test, one endpoint's DNS name got no answer. `furrow order place` executed its order after 10 s, and
`furrow account` took as long. The HTTP client resolved names without a timeout, and an order's lifetime started only once the command had connected.

HTTP requests now use the WebSocket connections' lookup thread, with a timeout: that of the outage check, 2 s for an endpoint's status in a query, and otherwise 12 s.
A single short timeout was rejected, because every lookup takes 5 s while the first name server is down. So a query that fails after a lookup timeout runs again with 12 s.
An order's lifetime now starts before the outage check, and an order that expires before a connection opens is not sent.

The tests are `test_unanswered_host_name_blocks_neither_an_order_nor_a_query` and `test_lifetime_of_an_order_includes_the_time_to_connect`.

The cost: a silent endpoint takes about 0.4 s of an order's 3 s. If every lookup takes 5 s, an order needs a higher `--lifetime-ms`.

The next independent test found two regressions. A query took one false endpoint's answer, with a warning, if the other names were slow; it now runs again in that case too
(`test_query_waits_for_slow_lookups_instead_of_trusting_one_endpoint`). And the wait for a paused endpoint used up a lifetime of 400 ms; it is now at most a thirtieth of the lifetime
(`test_paused_endpoint_takes_little_of_a_short_lifetime`). With only slow names, `furrow account` takes 42 s instead of 20 s.
