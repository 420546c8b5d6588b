# `fetch_order` failed on a network that prunes

Status: current.

The independent, model-run client test asked whether a rejected order was open, and got `UnavailableError`. A node searches its history for an order
that is not open, and the client took the resulting `history_unavailable` as no answer.

That answer implies that the order is not open, so `fetch_order` now counts it as `not_found`, with the same check of the node's height.
`fetch_order_status` still needs the history.

`test_order_that_is_not_open_needs_no_history` fails without the fix, which has no cost.
