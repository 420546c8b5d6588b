# No client could report an absent order during a halt

Status: current.

The independent, model-run client test halted the chain. `fetch_order` of an unknown id raised `UnavailableError`, and `order status` exited with 4,
where release 0.3.0 answered. A node without commits [no longer denies an order](follower-stale-state.md), because it may only be cut off.

A client with several endpoints can tell a halt from that. So both clients add `allow_stalled=true` for a stalled node, which then answers from its own
state, and they apply their check of a halt to that answer. Dropping the refusal for every node with enough links was rejected: the links of a
node that is cut off time out one by one, so a plain HTTP client would get a wrong `not_found`.

`test_halted_chain_reports_an_absent_order` fails without the fix, which costs nothing on a live chain. Nodes of release 0.3.0 reject the parameter, so upgrade them first.
