# The Python client inferred a halt wrongly, in both directions

Status: replaced by [python-verified-reads.md](../python-verified-reads.md).

The independent, model-run client test found two errors in the rule that `f + 1` stalled validators show a halt.

- With `f` false endpoints and one isolated validator, `fetch_open_orders` confirmed an empty list 10 s after an order had committed, although
  another endpoint had answered from a higher height.
- A client that listed only its own validator could never count `f + 1`, so every query failed during a real halt. Release 0.3.0 answered them.

Before it accepts a stalled node's answer, a query now asks each endpoint that claims a later height for its proof. A proof more than four heights
above the node rejects the answer; the last certificates before a halt may have reached only some validators. A validator without a quorum also
counts alone, because it refuses queries itself if the validators that it cannot reach are a quorum. Trusting every stalled node under
`max_faulty_endpoints=0` was rejected: a node with live links can be stalled while the chain commits.

`test_reported_halt_does_not_confirm_state_below_a_provable_height` and `test_single_endpoint_answers_during_a_halt` fail without the fix. The cost is
one proof per endpoint that is ahead, only in a query that would otherwise accept a stalled node.

A later run of the client test found that one endless response blocked every query during a halt, because `f + 1` stalled validators sufficed only after
each endpoint had answered or failed. They now also suffice once the remaining requests are older than `failover_timeout_s`. `fetch_account` also refreshed the
head outside `query_timeout_s`; that step now gets at most half of it. `test_endless_response_does_not_block_a_query_during_a_halt` and
`test_query_timeout_includes_the_refresh_of_the_head` fail without these fixes.

On a live chain, the endless response of the only standby still made a query fail, because an unconfirmed answer needed an outcome from every endpoint.
A response that has lasted `failover_timeout_s` now counts like silence. `test_endless_response_of_the_only_standby_does_not_block_a_query` fails without the fix.

One validator cannot tell a halt from a partition that leaves it linked to liars. A value from at most `f` stalled validators is therefore marked unconfirmed, even if the client lists no other endpoint.
`test_single_endpoint_answers_during_a_halt` fails without that.
