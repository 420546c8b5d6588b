# The outage check delayed an order's failover

An independent, model-run test found that `furrow order place` waited up to 4.8 s at a silent endpoint before it sent the order.
The timeout of [the outage check](python-refused-request-executes.md) was a twelfth of the order's lifetime, so it grew with `--lifetime-ms`.

It is now at most 250 ms, as for the default lifetime. `test_outage_check_does_not_delay_the_failover_of_an_order_with_a_long_lifetime` measures 4.6 s without the fix.

The cost: if the statuses of an outage take over 250 ms in total, the order is sent, and its refusal is reported only after the expiry.

The Python client had the same mistake. After a `no_quorum`, a cancel beside an order waited for the status of its only endpoint, and ended as unknown after 52 s if that query got no answer. The same 250 ms sent orders into
the outage of a distant endpoint (`test_no_order_is_sent_into_the_outage_of_a_distant_endpoint`), so its limit is 150 ms and four round trips. A failed query no longer ends the WebSocket (`test_cancel_beside_an_order_does_not_wait_for_the_status_after_an_outage`).
