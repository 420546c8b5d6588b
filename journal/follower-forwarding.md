# Forwarding a follower's requests

Status: partly superseded by [lagging-nodes](lagging-nodes.md).

A follower now gets its clients' receipts from an upstream, so they no longer wait for its own execution. Forwarding is as described.

**Problem.** A follower has no mempool, but must give the same answers as a validator: `refused` only for a request that
never executes, and an account's requests in order. Its upstream can fail at any point, and must not have to trust it.

Only the chosen options were built; the others were rejected on paper.

| Question | Options | Choice |
|---|---|---|
| Transport | The validator's WebSocket API, or the peer link | The peer link. It is already authenticated and monitored, and the API can stay on loopback. |
| Signature checks on the validator | None, on the mempool's thread, or on a separate thread | A separate thread. Execution would skip a forged request anyway, but its batch gets no validity claim, so every validator would check it late. The mempool's thread is on the path to each vote. |
| Choice of upstream | Spread by account, or one until it fails | One. Spreading needs an order of requests per account across failovers, for a capacity that one upstream already has. |
| Order across a failover | Pause until the old upstream's batches commit, or resend the recent requests first | Resend. It needs no pause, and also saves the requests that the old upstream accepted and never spread. The cost is duplicates, which execute as no-ops. |
| A request that was in flight | `refused`, `unknown` or `accepted` | `accepted`. `refused` could be false, and the follower does learn the outcome. |

**Measured** with 4 validators and one follower on one heavily shared 32-core machine, 250 ms blocks, 100,000 resting orders,
and 20,000 single-order requests per second to one endpoint. Each row is one run of 8 s.

| Endpoint | Committed | p50 | p99 | Pending p50 |
|---|---|---|---|---|
| A validator | 160,000 of 160,000 | 661 ms | 783 ms | 164 ms |
| The follower | 160,000 of 160,000 | 683 ms | 807 ms | 678 ms |
| The follower, with its active upstream killed | 160,000 of 160,000 | 681 ms | 854 ms | 673 ms |

The client resent nothing in any run. The follower adds about 20 ms, because it downloads and executes a block only after the
commit. Sending it proposals would remove that and restore early pending results, but would put each follower on the
validators' consensus lane.

**A wrong first version** sent one message for each of the gateway's submissions. It carried this load until the peer network
gained its rate limit of 164 control frames a second. The answers then queued, and only 48,070 of 160,000 requests committed.
Combining the submissions of 10 ms into one message gave the figures above. For the same reason a validator does not report
the start and end of overload to followers.

**A wrong answer timeout.** One deadline covered all unanswered forwardings, and every answer renewed it. The review of deliveries
stopped at the first unanswered forwarding. An upstream that omitted one answer and acknowledged the rest could therefore drop
58,884 requests over 98 minutes in a component test. The deadline now belongs to the oldest unanswered forwarding, which also covers
answers that arrive in order but fall behind, and the failover takes 3 s. Requests that expired before their review escaped it in
the same way, so they are now kept until it.

## Details at release 0.5.0

### When a follower is current

A follower does not take an upstream's word that it is current. While it has had no commit for 2 s and four block intervals, or its latest block is older than that plus the four blocks until the next commit, by its own clock,
`/readyz` and queries of the current state answer `syncing`, also if the chain has halted. It subtracts its clock's lead over the chain, up to `max_clock_skew_ms`, which it
measures at the commit that arrived soonest. A faster clock counts as lag, except a step of over 8 s that the chain too ignores.

### Leaving an upstream

The follower's gateway checks each request, and its forwarder sends it to one upstream over the peer link, in one message
per `min_block_interval_ms`, or per 10 ms if that is shorter. It leaves that upstream, and logs why, in these cases:

| The upstream | The follower |
|---|---|
| Loses its link or refuses all orders | Uses the next one. |
| Reports a nearly full disk | Uses it only if no upstream admits orders, and then for cancels and oracle prices. |
| Reports that its disk's reserve is used up too | Does not use it. |
| Leaves any one request unanswered for 3 s, even if it answers others | Does not use it for 2 s. |
| Calls a request invalid that the follower has checked, as a validator with a slow clock does | Does not use it for 30 s, or until its own clock steps back and shows the request to be invalid. |
| Refuses or delays over a tenth of a second's requests | Moves to an upstream that has not failed in the last 10 s, if there is one. |

A request is delayed if it has not committed after one block interval plus twice the time in which blocks currently commit, so
a slow chain is not blamed on the upstream. While the follower syncs, the limit is 2 s plus four block intervals.
