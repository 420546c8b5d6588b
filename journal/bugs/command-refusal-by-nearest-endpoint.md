# The nearest endpoint alone refused an order

In the independent, model-run client test, a local validator was partitioned, and the others were 80 ms away. `furrow order place` reported
`no_quorum` on the local one's word. The command waits only 100 ms for further connections, so it sent the order to that endpoint repeatedly and gave up before the others opened.

A refused order now waits for the first connection attempts of the other endpoints, instead of returning to one that has refused it. That also applies to the third
attempt after two endpoints report an outage. A longer wait before the first send was rejected, because one paused endpoint would delay every order. No attempt failed.

`test_refused_order_moves_to_an_endpoint_that_connects_later` delays a handshake until after the refusal.

The cost: if the other endpoints are paused, the refusal is named up to 2 s, or half of the lifetime, later. With `f` of at least 1 the command waits for the expiry anyway.
