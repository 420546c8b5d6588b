# One poll of a quorum replaces the staleness predicates

**Problem.** With no fault, 6 to 9% of the lookups of a just-committed order at another validator said `not_found`, and a client that then repeated the order got two fills.
The gateway had ten predicates for pauses, restarts, isolation and delayed links. Each bounded the lag to about 3 s in one case, none covered a lag of one block, and
two known issues remained: a slow clock with a faulty peer hid 5 s, and a commit that only one peer knew was `unknown`.

**Who knows of a commit?** Only the collector of the votes, who may be faulty and tell just the client. A poll for *committed* heights therefore proves nothing, however many
peers answer. What f + 1 honest validators do know is that they executed the block and voted. [The rule](../docs/gateway.md#polls) follows from that.

| Option | Result |
|---|---|
| `min_height` alone | It helps only a client that keeps a height. Kept, but a plain client needs more. |
| The earlier poll: wait `max_round_trip_ms`, then reach the committed heights of f + 1 peers | A timing assumption, which the known issue broke. Removed. |
| Poll a quorum for locked heights | Not built. It depends on the commit rule and on the order of two messages from consensus. On an idle chain the locked block commits only with the next empty one, so each answer would wait 250 ms. |
| **Poll a quorum for the highest executed block with events** | Execution announces a block before consensus can vote to commit it, so the gateway already knows this height. An idle chain answers in one round trip; a busy one also waits for the blocks in flight. |
| Poll before every answer | Not built: each query would cost a round trip and a commit. It is available as `latest=true`. Other answers accept a poll from the last 3 s. |
| Poll continuously | Not built: 400 messages a second on each of 100 validators, even without clients. Queries and `/readyz` trigger polls instead. |

On four local validators, 1,200 of 1,200 such lookups now find the order. The predicates and the network's detection of delayed links are gone. A validator with a fast clock no longer refuses queries.

**Wrong guesses.**

- `allow_stalled=true` first selected the weaker rule unconditionally. The clients send it with every query, which would have restored the bug. It now applies only while the validator itself sees a halt.
- Followers were to use polls for all answers. With two upstreams, one silent upstream would then have stopped every query, and lying ones could have hidden any lag. They keep the age of their certified block, so their clock skew still counts as lag.

**Cost.** The first plain query after 3 s without one waits for a poll. `not_found` takes up to 100 ms, a round trip and a commit. A validator that has just lost its quorum can refuse at once instead of after 3 s.
