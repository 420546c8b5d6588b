# Sessions in the Python client

Status: current, except for the early copy, which [stalled-cancels.md](stalled-cancels.md) replaces. It replaces the mechanisms of [python-request-order.md](bugs/python-request-order.md).

Release 0.4.0 ordered requests through nonce tags, copies of cancels and rules on which refused request may be resent. Exported requests and several keys
still took effect out of order, and an order that a single endpoint had refused could execute. The chain now has [one rule](sessions.md), and the client only chooses `number`, `after` and the expiry.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where requests are numbered | On the event loop, at submission | On the caller's thread, which needed lock-free code for signal handlers |
| The verified block time | `GET /v1/finality` beside the connection's set-up, then every 5 s | Only on demand, which adds round trips to an idle client's cancel |
| An id that is read after the submission | The request gets no further version | Always raising, which breaks programs that log ids. It raises only with several undecided versions of an order |
| A change of key | Wait for the receipts, and send a no-op after 0.5 s or for a `CancelAll` | A no-op at each change, which doubles the requests and is no faster without a fault |
| A cancel behind requests that wait for capacity | They are sent beyond the limit | Overtaking breaks the order. Failing them on every cancel starves a maker with a small limit |

## What failed

- **Signing only with a recent verified block.** A client whose only node had an empty disk sent nothing, although that node accepts orders. A request also executes at most one lifetime before
  its expiry, so the expiry is a valid deadline. It is used only in that case, because it gives a requote's cancels 3 s instead of 60.
- **New bytes for every waiting request after a timeout.** With 8,000 chained requests in flight, the signatures caused the next timeout: up to 59,900 signatures for 30,040 requests, and 2,100 orders/s.
  Sessions with over 512 undecided requests now resend equal bytes. Ten further runs, five of them with timeouts, each made 30,040 signatures.
- **Retrying every refused requote's cancels in order.** An account that requoted above its allowance built a chain of hundreds of substitutes, which drained at the refill rate. Its next cancel
  expired after 60 s with the order open. An undecided cancel of a revoked key delayed the owner's `CancelAll` by 20 s. A model-run independent test found both.

| Option for that backlog | Verdict |
|---|---|
| Skip a cancel that a later request repeats | Unsafe while a kept order between them can execute, and useless for cancels of distinct ids |
| Merge the pending cancels into one substitute | Distinct ids still exceed the allowance |
| Let the new cancel pass, and renumber the others | One of them may have executed, and would then remove a later order with its id |
| **An unordered early copy of the new cancel, for which later orders wait** | Chosen. It needs no chain rule and covers both cases. The cancel can execute twice, and orders still wait for the backlog |

With it, those cancels have their result after 0.1 to 0.2 s, or after 3.2 s if an earlier order must first expire.
The early copy is checked by the seeded simulation, and not by the exhaustive model of the rule.

## Tests

`test_python_sessions.py` runs 1,000 seeds against a model of the chain, and fails without `after`, the proof's deadline, the wait between sessions or the wait for an early copy.
`test_request_order.py` runs both clients against validators. It detects the four faults of `request_order_bugs.toml`: no `after` in the chain or in the Python client, no sort within a block, and
no deadline of the Python client's proof. It did not detect the removal of the C++ client's deadline check; the cause was not examined.

In `test_python_requotes.py`, 500 requotes at intervals of 20 ms meet 10% refusals, results that are delayed by 1 s, and a killed validator. Two runs:

| Requote | Executed | Longest gap in block time |
|---|---|---|
| Cancel-all in one market | 495, 497 | 77, 89 ms |
| Two markets in turn | 498, 497 | 302, 148 ms |
| Cancels by id | 492, 496 | 229, 188 ms |

## Order rate

`measure_client.py`, a closed loop with 8,000 orders in flight, each release against its own four validators on loopback: three-chain, 50 ms blocks, empty books. The client and the validators
each had two cores of a 32-core virtual machine at a load average of 22 to 38, with 0.2% stolen time. Three alternating runs, in orders/s:

| Interface | Orders per request | 0.4.0 | Sessions | With the limit of 512; five later runs, not alternating |
|---|---|---|---|---|
| asyncio | 1 | 5,800 to 6,400 | 3,100 to 6,800 | 7,300 to 8,700 |
| asyncio | 10 | 22,000 to 26,300 | 24,700 to 31,200 | |
| asyncio | 250 | 26,500 to 29,600 | 39,300 to 58,500 | |
| blocking | 1 | 2,100 to 2,400 | 1,500 to 5,900 | 4,600 to 6,000 |
| blocking | 10 | 11,900 to 13,000 | 21,900 to 24,400 | |
| blocking | 250 | 27,600 to 30,000 | 37,400 to 43,300 | |
