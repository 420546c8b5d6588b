# The Python client verifies what it reads

Status: current.

State had no proof, so a query needed `f + 1` equal answers, and streams were [audited](bugs/python-stream-audits.md) against other endpoints. A
model-run test showed what remained. A single endpoint's tenfold balance had `is_confirmed` true, because `f + 1` was lowered to the number of endpoints. State
that changes in every block stayed one endpoint's claim. A false book, or a fill after an omitted one, was yielded until the next audit.

The client now evaluates [proofs of the state](../docs/state-proofs.md). The node sends only hashed records, so the client derives equity, margins,
liquidation prices and allowances itself. Two tests compare that second implementation with the node's: on the test vectors, and on a live account.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a valid proof current? | It reaches the highest verified height, and is at most 3 s old by the local clock | A poll of the node's peers for every query adds up to 100 ms and is still one node's word. Only a client's first query, which has no height, and an absent record ask for one |
| Every proof is old | Ask every endpoint for its latest header. `f + 1` of them give `is_confirmed`, but not `is_verified` | An error: a trader could not read a position during a halt. The first `f + 1`: faulty ones could answer before the one correct endpoint |
| The local clock is behind | Documented | A lower bound on the chain's time from earlier headers was built and removed. One leader with the permitted 2 s of skew would have cut the limit to 1 s for the client's lifetime |
| Withheld latest events | A proof of the state every second, on the stream's connection. It replaces the empty frames as the idle update | Comparing endpoints: it found omissions only after later events had been yielded |
| A book stream | Whole proven copies of 24 levels, every 250 ms | Proven book events: a deep level that moves into view needs a proven snapshot of the whole book. That stream remains, labelled unverified |
| An order's status | Its record or closing event proves the status and price; `f + 1` confirm the totals | Proving the totals takes a page for every fill |
| Mark price and funding history | `f + 1` confirm each page's heights | The chain of heights links all price events, so one funding event per hour would need every mark price between |
| `known_height` for small answers | Not used | It saves a certificate's check but returns older state |

## Wrong guesses

- A stream may be behind while it gains on the chain. That rule also accepted a fast replay of old state proofs, under which an endpoint withheld an event for
  as long as its proofs lasted: 14 s in the test, against 4 s with the fix. Only a state from the subscription's height on now counts as progress.
- A page of trades can span the upgrade of the rules. The client followed the chain of heights past it, and rejected a correct node.
- A recent proof of absence seemed enough. A model-run test with two clients got `None` for 2 to 18% of the orders and accounts that the other had just committed.
  `None` now needs the latest state, for one more request and a poll.
- A stream's start was taken from unproven claims that heights were pruned or skipped, so an endpoint could move it past a trade. The stream now starts
  after the last block that is proven to be earlier, and drops earlier events by their proven time.
- One false endpoint of four removed 80 of a block's 160 fills from `iterate_fills`. No record counts an account's fills, and a proof would need all of the
  block's results, so `f + 1` endpoints confirm the counts.
- A proof's age was measured after its download. 12 concurrent queries of 40,000 orders each took longer than the limit, and timed out at a
  correct node. The age now counts up to the request.

## Cost

The account has 8 positions and 80 orders. Four validators shared two cores and the client had one, on loopback, with `three_chain` and the default block interval.
Other jobs kept the 32-core machine at a load average of 30 to 60; stolen time was not recorded. Scheduled queries ran at 100 a second for 5 s, three times.

| `fetch_account` | p50, ms | p99, ms |
|---|---|---|
| Idle chain, 300 sequential calls, with 2.6 ms of the client's CPU time each | 3.0 | 5.2 |
| Idle chain, scheduled | 4.2 to 5.2 | 5.3 to 11.8 |
| 1,000 orders/s and 117 blocks/s, so that almost every answer has a new header | 7.0 to 8.3 | 20 to 23 |
| 20,000 orders/s, which saturated the validators' cores (two runs; the load ended during the third) | 9.3 to 9.6 | 90 to 173 |

100 validators on those two cores made only 2 blocks a second and gave a p50 of 66 to 78 ms. So the target of 10 ms at p99 on 100 validators at 20,000 orders/s is not shown.
400 proven book streams took 0.63 of a core in one run, for 1,600 proofs a second.
