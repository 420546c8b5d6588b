# Stalled cancels

Status: current. It replaces the early copy of [python-sessions.md](python-sessions.md). [cancel-rule.md](cancel-rule.md) removes its price for single cancels.

## Problem

A refused requote keeps its cancels, and each names the previous one in `after`. An account that requoted beyond its allowance therefore built a chain of hundreds of cancels, nearly all for orders
that never existed. The chain drained at the refill rate, and each new order or cancel waited up to 60 s for it. The Python client let a cancel pass as an unordered copy, which could execute twice and did not help orders.

The rule seemed stricter than its purpose in two ways. Cancels commute, so only an order or a payment has to wait for one. And the cancel of an order that never executed protects nothing.

## Options

All but the last two were rejected by reasoning, without a trial.

| Option | Verdict |
|---|---|
| A larger overdraft, or cheaper cancels in one merged request | The backlog grows with the rate of requotes and the allowance does not, so either only delays the stall. Both raise the rate of free requests |
| A cancel fails once f + 1 endpoints refuse it | A refusal describes an old state, and a request in which under half of the cancels name open orders is refused too |
| Ask a proven state which orders are open | It needs queries in the request path, and an undecided order can still execute after that state |
| Drop a cancel once its order has expired | Under continued requotes the backlog stays one order lifetime deep |
| Decide the backlog with one receipt, and renumber what remains | Built in commit 47c39363, and removed: it gave wrong answers (below) |
| **Only a cancel-all passes, and it repeats the latest schedule** | Chosen. It needs no stall detection, and the guarantee stays whole |

## The rule

1. While a request with a schedule is undecided, the client appends the latest submitted schedule to a request of only cancels with a `cancel_all`. That request then repeats every cancel but a revocation, so its `after` is 0.
   With an open order, two actions are still free.
2. Such a request does not wait for another session's requests of which only cancels of orders can execute. They find no order afterwards, because every other request still waits for them.
3. A revocation waits for its key's cancels unless it has a `cancel_all`.

The first version appended only a schedule of the same session, and only before its deadline. The C++ simulation showed both to be wrong: a revocation lost its key's schedule, and a later schedule that had
expired hid an earlier one that was pending. Appending that earlier one instead could undo the later one, whose receipt may be lost.

The price is that a single cancel or an order behind more than 64 overdrawn actions waits for the refill, for the deadline or for a cancel-all. To drop a cancel safely, a client needs a proof that its id names no open order.

## What renumbering got wrong

During a stall it sent the newest order as a no-op with `after` 0, let later cancels pass earlier ones, and gave each passed cancel a new number, unless the latest order with its id was proven never to execute. After 200 requotes without
allowance, a single cancel took under 1 s, and an order executed after one action's refill.

- An unexecuted order does not prove that its id is free. `place(1)` for an open order's id, `cancel(1)`, `place(2)` dropped the cancel, and order 1 stayed open.
- The Python client marked a key as revoked while the revocation still waited, so the owner's earlier cancels and schedules passed that key's orders. The simulation needed 2,245 seeds to show it. That fault was older.
- Both checkers had been changed to permit passing and dropped cancels, so they agreed with the first fault.

## Checks

The seeded simulations of both clients now include schedules, and permit one execution out of order: cancels of orders directly after another session's cancel-all. The Python one passed 12,000 seeds.
`test_stalled_cancels.py` sends 200 requotes from an account without allowance through each client, and then a cancel-all; the whole test takes under 1 s.

`test_request_order.py` required half of all requests to execute at a fault rate of 35%. Any later request supersedes a lost one, and the thief's phase fails about 7%, so over 12 seeds that share was 0.53 to 0.65 in C++; the same seed gave 0.47 to 0.62,
because the timing decides which version meets which fault. The test now leaves out the requests whose last full version a proxy lost: 0.74 to 0.94 of the others executed in C++. In 2 of 48 runs a chain of cancels was lost so often that most
orders expired behind it (0.28 and 0.39).

## The search for `after` in the C++ client

`find_predecessor` visited every earlier request, for every request of each resend. Now the requests with cancels are in an intrusive tree, from which the search removes the dropped ones, and each request stores where its last search ended, which
later searches reuse. A backlog of 140,000 requests is submitted and prepared in 0.3 s.
