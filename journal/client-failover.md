# Failover that keeps an account's order

Status: partly superseded by [order-lifetime](order-lifetime.md) and [cpp-client-sessions](cpp-client-sessions.md).

A refused order now fails after its immediate failovers. The failover itself is as described.

Each request had its own 3 s timer. With the first validator paused, 13 orders and a cancel-all moved one by one, the cancel-all
was sent straight to the new endpoint, and 10 orders rested after it.

## Order

| Option | Verdict |
|---|---|
| Sequential nonces that the chain enforces | It holds even against a faulty leader, but changes what clients sign, and one lost request blocks the account. |
| Send a request only after its predecessor is accepted | One round trip per request, and a paused validator still holds accepted requests. |
| Move all undecided requests together, in order | Chosen. It needs no change in the protocol. |

The first worry was the copies that the paused validator releases later. They are harmless. Every validator holds a contiguous run
that starts at or before the oldest request that was undecided when the run was sent, and executes it in order. So when any copy of
a request executes, its predecessors have executed, and their other copies are skipped as duplicates.

The real hole was a refusal in the middle of a run. The mempool sheds cancels last, so under overload it refuses an order and accepts
the cancel-all behind it; resending the order then reproduces the fault without any failover. After a refusal the client now waits
for the answers to the whole run. Failing every overtaken request would turn a burst of independent orders under overload into
errors, where they used to commit. So it is resent if it shares no order with the requests that overtook it, and fails otherwise.

The C++ client's limit of three sends had to go: watching an old request while sending a newer one breaks the run. Doubling
timeouts bound the duplicates instead.

## Timeouts

A fixed timeout cannot serve both 43 ms and 700 ms commits. Both clients estimate the commit latency and the round trip as TCP does.
Silence is detected with pings, because a paused process that has already said `accepted` owes no other frame until the commit.

Two guards keep short timeouts from causing load. A timer that fires late judges nothing until the queued answers are read, since a
blocked client looks like a silent validator. And the C++ client, which spreads load over all endpoints, leaves a slow one only if a
later request has committed elsewhere, and demotes at most a third of them; otherwise each stalled leader would resend everything.

| Seven validators, 20,000 orders/s, commits in 43 ms | Slowest request of a Python maker |
|---|---|
| Its validator is paused | 353, 403 and 365 ms |
| Its validator is killed | 86 and 109 ms |

Through those five faults the load generator resent 4,140 of 1.72 million requests, and all committed. Its client threads took 10.4,
7.9 and 8.7 µs per request at 60,000 requests/s, against 10.0, 9.2 and 8.2 µs before, run alternately on a busy machine.

## One trust model

The C++ client believed one validator's `refused` or `expired`. It now needs `f + 1`, as Python does. `furrow bench` sets that number
to 1 on purpose: a false claim can only worsen its report, and confirming each shed request with 34 validators would multiply the
overload that it measures.

## Details at release 0.5.0

### When the Python client leaves an endpoint

When the client leaves an endpoint, it sends all of the account's undecided requests to the next one.

| The client leaves an endpoint that | After |
|---|---|
| Disconnects, redirects, sends an invalid proof, refuses a request, or reports `expired` or `unknown` early | No delay |
| Answers no ping | 200 ms plus about two measured round trips |
| Delivers no result | About twice the measured commit latency, and at least 200 ms |
| Is behind | Its blocks arrive over a second after higher ones were proven by other endpoints |
| Is distant | A current endpoint shows less than half its round trip, and 20 ms less |

Consecutive timeouts double, up to `failover_timeout_s`. While the client is in use, it asks about three endpoints a second for
their status, and for a proof if they claim a new height. Between requests it verifies one block every 5 s. Failures are logged to the logger `furrow`.

### When `furrow order` uses further endpoints

A request without a result after eight block intervals, or 3 s if that is less, goes to `f + 1` further endpoints at once. An order that the connected endpoints refuse waits for those that are
still connecting, for up to 2 s or half of its lifetime. Each order, payment and new trade key has a session of its own, so that a no-op with its number can prove that it did not execute.
