# Serving clients from a node that is behind

Status: current.

**Problem.** The chain runs at the pace of its fastest 67 validators. A slower one answered its clients late and then refused them
as `syncing`: 4% of the orders at 400,000/s, and 9,600 when a popular validator resumed from a pause.

Only the chosen options were built; the others were rejected on paper. [gateway.md](../docs/gateway.md) has the result.

| Question | Options | Choice |
|---|---|---|
| Where requests go | To a current peer, as a follower's do, or into the node's own mempool | Its own mempool. A peer would judge them with a current state, but a third of the peers may lie: `refused` would become a stranger's word, and retrying a refused request after an accepted one breaks an account's order. Followers keep forwarding, because they have no mempool and their operator chooses the upstreams. Both share the fetching of receipts. |
| What is fetched | Whole blocks' results, or the pages of named requests | Pages. A node needs a hundredth of a block. |
| When to leave a peer | After a timeout, or when another peer proves something first | The second. A client can submit requests that never execute, and with a timeout it could steer the node to a faulty peer. |
| A request that a stale state would refuse | Refuse, wait, or admit within a budget | Wait while the lag is small, which gives the exact answer. Then admit. An empty disk knows no account, so the budget must be refunded by proofs, and divided among clients. |
| A query after a fetched result | Answer from the old state with its height, or wait | Wait. Programs that submit and then query one node would otherwise see their order missing. |

**Measured** with 7 validators and a follower on one shared 32-core machine, 500 orders/s through each of three nodes at once, 6 s
per run. The third node's executor thread was stopped after the first second. The figures are p50 / p99 in ms.

| Run | A current validator | The follower | The third validator |
|---|---|---|---|
| Executor running, three runs | 35 / 86, 29 / 72, 26 / 48 | 41 / 73, 34 / 82, 30 / 56 | 34 / 61, 29 / 70, 26 / 48 |
| Executor stopped, two runs | 30 / 86, 32 / 62 | 36 / 78, 37 / 71 | 33 / 79, 35 / 64 |

On 100 validators at the daily load, with the executors of ten starved, their clients had 74 / 253 ms and the others 69 / 266, in one
run. The whole chain was slower than without the fault (45 / 80), and 30 orders were refused as `overloaded`.

**Wrong guesses.**

- The first version scaled its lag threshold and retry timeout with the round time of consensus. That is a lower tercile, far below
  the mean under overload. At 750,000 offered orders/s on 34 validators, the median validator served 123,000 receipts and retried 31,000,
  of which 3,000 came before its own. Both times now scale with the measured time from a proposal to its commit.
- The optimistic budget was a fixed 1 MiB, less than one validator has in flight at such rates, and some orders were refused as `syncing`.
  It now grows with the traffic that executes. That cause was inferred, not traced.
- Deferred submissions were first released only by a message from the validator. Real nodes send hundreds a second, so only the unit
  tests noticed.

**Not solved.** `expired` waits for the node's own state. A faulty primary that delays each receipt by just under the retry timeout is not
replaced. A slow node whose consensus thread is late too does not know that it lags.

## Details at release 0.5.0

### The mempool of a validator that lags

The chain runs at the pace of its fastest quorum, so some validator is always behind. It still receives every proposal, and their
certificates say what has committed. The mempool follows those, not the local execution, and so keeps accepting requests while the
validator lags or catches up. It stays on the inline route for as long as it gets the proposals' inline batches. If it has missed the block that committed one of its batches, it offers
the batch again, and more than f peers' answers tell it of the commit. Its gateway
[gets the results from a peer](../docs/gateway.md#a-node-that-is-behind).

### The gateway's admission without a current state

A request is refused for its account, key or allowance only by a state that includes every commit known at its arrival. If the
state is a little behind and would refuse, the request waits for it, and so do the connection's later requests.

Likewise, a node that has just started holds submissions until it has a quorum of links, or until a timeout.

A *stale* state refuses nothing. What it cannot approve is admitted optimistically, and counts against the client's share of a budget until
a receipt proves that it executed. If it expires instead, it counts for a further penalty time. So does a request that turns out to have
committed before it arrived, which a current state would have recognized. Honest traffic thus uses the budget only while it is in
flight, and a flood exhausts its own share, after which it is refused as `syncing`.
