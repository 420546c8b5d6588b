# A node with slow peers called a committed request unknown

**Found by** an independent, model-run test of [the earlier fix](resend-refused-by-a-lagging-node.md): a follower answered 17 of 133 immediate status queries with `unknown`.

**Cause.** Peers say nothing about an undecided request, so the node took a timeout for a negative answer. It answered `unknown` without asking if it had no link or no free share,
if its own submission was unconfirmed, or if it was a validator that knew of no lag.

**Fix.** `unknown` needs evidence: the node [polls its peers' heights](../../docs/gateway.md#refusals-and-unknown), and its own state must reach f + 1 of them without the request. Otherwise it refuses the query.

**Rejected.** A negative answer for each id: it needs f + 1 peers to watch every id that a client invents, whereas one poll serves all waiting queries.

**Insufficient versions.** The first polled at a validator only if it knew of a lag or had measured long round trips. With sudden delays it still answered 73 of 200 queries with `unknown`.
The second polled too early: a follower beside its upstreams, which were 125 ms from the other validators, answered 17 of 200 so, against 58 before. A poll now starts after `max_round_trip_ms`.

Four validators and a follower on one shared machine, with a packet-level link emulator, one run each. 200 requests were queried as soon as another validator had reported them committed.

| The queried node's links | `unknown` before | After |
|---|---|---|
| Follower, 400 ms each way in one second of three | 18 | 0 |
| Follower, round trip of 200 ms, 3% loss | 5 | 0 |
| Follower, round trip of 250 ms, one upstream down | 22 | 0 |
| Validator, 400 ms each way in one second of three | 84 | 0 |
| Validator, round trip of 800 ms | 200 | 0 |

None of those queries was refused. Of 200 ids that were never sent, up to 32 got `syncing` with the packet loss, and at most one otherwise.

The next independent test found four faults, which are fixed. A validator without links, or with one peer of six, still answered `unknown` for 3 s. A request that a peer had proven became `unknown` after 25 s without links. And other clients' watches got every query refused, because they shared one limit.

**Cost.** Two new peer messages, at most ten a second to each peer. At a validator, `unknown` takes a round trip and 250 to 350 ms instead of no time. At a follower it takes that instead of 0.1 s on a local network,
and 2.0 s instead of 0.85 s at a round trip of 250 ms. A node that cannot confirm its state, such as a follower of a halted chain, answers 503. An expired resend can wait 3 s longer for `unknown`.

**Limit.** A commit of which none of the f + 1 peers knows yet is still missed. That can last up to 3 s if all of them are themselves behind slow links, or if a follower is cut off together with its remaining upstreams.

A further test saw `unknown` for about 10 ms after a pause. It also saw it after 25 s for the resend of a proven request at a follower without links, which keeps no fetched proof and must not refuse a committed request. Neither is fixed.

**Tests.** `LaggingFollowerTest.CallsNoCommittedRequestUnknownWhileItsPeerIsSlow`, `StatusQueryTest` and `ValidatorStatusQueryTest`.
