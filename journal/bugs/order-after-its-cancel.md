# An order rested after its sender's later cancel

Status: current.

## Problem

The independent, model-run client and exchange tests found seven ways in which an order committed after a later `cancel_all` of the same
client, and then rested or filled. Four needed no fault: the order was skipped or refused and then resent, or it waited for the
client's own capacity. The order of an account's requests rested on every client, mempool and leader keeping it.

## Options

| Option | Verdict |
|---|---|
| Patch each path | A copy that a paused or faulty validator holds is beyond the client's reach |
| Reject orders that were signed before the cancel, by expiry or by a time stamp | Orders live for 3 s and cancels for 20 s, and an account's programs have different clocks |
| The client adds a recorded cancel for each undecided order | It needs allowance and table space just when both are short, and 10,000 orders need 40 requests that do not commit together |
| A new action that names a range of nonces | Each cancel's result gets another event, and old clients cannot decode the block |
| Hold the cancel until the orders are decided | A cancel must not wait |
| Number a client's requests in the nonce, and let each cancel leave a barrier | Chosen. It needs no new encoding, event, clock or allowance |

## Fix

Cancel barriers are part of rules version 4. A tag byte keeps arbitrary nonces working: a random one
meets a given session with a probability of 2^-32. When memory is short, a barrier is widened and never dropped.

A first version kept 13 barriers for each session, and blocked a whole account that had more sessions than dollars of collateral. The independent, model-run
retest showed that 14 unrelated cancels then rejected an order, and that 17 short-lived clients blocked an account with $20,000 of equity. Each barrier
now has its own record. It needs $1 of equity only once the table is a quarter full, because a later retest blocked an account of $50 with its 67th client in a minute.

The Python client numbers its requests, and stops resending an order once its cancel has committed. `execute_actions` numbers a cancel
just above the last submitted request, so orders that were signed in advance still work. The C++ client has a session for each process.
`furrow order` has one for each machine, from its boot id and its time since boot.

## Requests after later ones

The independent, model-run retest showed two more orders of arrival that need only ordinary faults. A refused cancel-all was resent behind an accepted order and
cancelled it. A withdrawal that a paused validator held executed after a later one.

| Option | Verdict |
|---|---|
| The client holds an order until the cancel before it commits | A maker that requotes faster than the commit latency would never have a quote |
| Every request rejects the session's lower numbers | Requests that are signed in advance, threads and concurrent `furrow order` processes do not send in the order of their numbers |
| A cancel spares all higher numbers | It would disable an emergency cancel that was signed in advance. The chain sees the same bytes in both cases |
| The later request states that the lower numbers were sent first | Chosen: ordered requests, with a second tag byte |

Three details came from attacking the design. A stolen trade key can read the owner's session id from the chain, so its numbers do not count against the owner's.
A cancel-all is free while an order is open, so it is charged for each order that it exempts again. Those visits first took the block's shared work, and a retest emptied that with four requests.
The reason `already_cancelled` is reused, because clients of 0.3.0 could not decode a page with a new one.

The independent, model-run test of this change used the highest request number from a stolen trade key. Its order then survived another trade key's cancel-all, and its barrier rejected the owner's orders even after its revocation.
Ordered numbers now belong to one trade key, and a barrier ends with the revocation of the key that set it. Separate sessions for each key would have left a client's cancel without effect on its orders under another key.

That test's reading of the code then gave a lead, which a unit test confirmed: a barrier named only the trade key with the highest number, so revoking that key also removed another key's lower barrier.
The lower of two trade keys' numbers now outlasts any revocation, which needs no further state. The cost is that two stolen keys can reject a session's orders for good; a new client has a new session.
`CancelOfATradeKeyStaysFinalAfterTheRevocationOfAnother` fails without this.

`OrderedRequestTest` has the cases. A resting order takes 8 more bytes and a barrier 40, and an ordered request makes three index lookups, or four with a trade key.

## Several keys in one session

Those fixes had two costs. Once a trade key was revoked, another key's delayed order rested after that key's cancel. And a delayed order executed after another key's later one.

A trade key's barrier now outlasts the revocation. Two other rules limit a false number. No other request renews it, so it ends after one request lifetime. And a revocation within the session
limits the key's numbers to its own, because the client sends nothing valid with that key afterwards. An ordered request also raises the barrier for all orders, which applies to every key. That gives a stolen key nothing that its cancel-all could not do.

The cost: if another program revokes a stolen key, the attacked session's orders are rejected for up to 65 s more. `CancelOfATradeKeyStaysFinalForTheOwnerAfterItsRevocation` and
`NoOrderOfAnotherKeyTakesEffectAfterALaterOneOfATradeKey` fail without the fix.

## Late cancels beyond the work limit or the allowance

A late cancel-all covered the later orders too if its scope exceeded its work limit, which other accounts can lower to 8. It now visits its whole scope, because each order's placement has paid for one visit. It removes the newest earlier orders,
and marks the rest as a market's cancel-all does. That needs no new state.

A second late cancel-all did the same if the account had less than one action for each later order. An action now pays for 32 visits. Below that, a cancel with nothing to cancel is not free, so it waits for allowance as it would have in the order sent.
`LateCancelBeyondItsWorkLimitLeavesLaterOrdersOpen` and `SecondLateCancelWithoutAllowanceLeavesLaterOrdersOpen` fail without the fixes. [Scans](late-cancel-work.md) have replaced those visits and marks.

## A late cancel of one order

An independent, model-run test sent an order, its `cancel_order`, a cancel-all and a second order with the same id. The delayed `cancel_order` removes the second order, because only cancel-alls exempt later orders.

A fix failed. Commit 0bf138b rejected a late `cancel_order` that named a later order, as `duplicate_client_order_id`. The independent, model-run retest then delayed a cancel that was sent before its own order:
the cancel was rejected and the order filled, although a cancel that precedes its order must reject it. The chain sees the same requests in both cases if the first order is delayed too, so no rule separates them.
Cancelling too much is the safer error, so the rule was removed. `CancelOfOneOrderCoversALaterOrderWithTheSameIdInBothArrivalOrders` fails with it.

The other late actions are unchanged:

| Action | Why |
|---|---|
| `replace_order`, orders, payments, `add_trade_key` | They are rejected |
| `schedule_cancel_all` | It is rejected after a later schedule. Otherwise its deadline covers later orders in the order sent too |
| `cancel_order_by_id` | Order ids are never reused |
| `cancel_order` without an open order | It is recorded, and rejects a later order with its id until its expiry, as promised. That order's sender gets the rejection |
| `revoke_trade_key` | It can undo a later `add_trade_key` of the same key. Its result says so, and a rejected revocation would be the worse error |

## What remains

A request is numbered when it is signed, so the Python client [sends a copy](python-request-order.md) of a cancel that was signed in advance. A request with another kind of nonce gets only the
client's rule against resending. A session also ends when its request number wraps, after 2^31 requests or 19 hours of `furrow order`.

These cases of `OrderedRequestTest` are expected to fail:

| Test | Why it stays |
|---|---|
| `NoPaymentTakesEffectAfterALaterRequestOfATradeKey` | The first design passed, and let a stolen key disable the owner's withdrawals and cancels. A thief can sign the same request as the honest client, so the chain rejects the withdrawal in both cases or in neither |
| `LateCancelOfOneOrderLeavesALaterOrderWithTheSameIdOpen` | Its [fix](#a-late-cancel-of-one-order) let a cancelled order fill |
| `ThirtyThirdLateCancelWithoutAllowanceLeavesLaterOrdersOpen` | A cancel never waits, and [cannot be free without limit](late-cancel-work.md#what-remains) |

Two more rules for the first were considered. Counting a trade key's number for one request lifetime lets a thief renew it, and so block withdrawals until the revocation.
Accepting only numbers just above the session's last one fails too, because a thief can count up, and lost requests leave gaps.

## Tests and cost

`CancelBarrierTest` tries every arrival order, and `tests/process/test_cancel_finality.py` sends both clients through a reordering proxy. A
barrier takes about 80 bytes for 64 s. An order of a session takes up to three more index lookups, and a cancel two insertions.
