# The clients' rule for cancels

Status: current. It extends [stalled-cancels.md](stalled-cancels.md).

## Problem

Nine reproductions on release 0.5.0 had a client delay or drop a cancel, each by another path: a logged id, one false status, a waiting request in front of it, an old proof, a row of
silent endpoints. The journal admitted a tenth: behind cancels without allowance, a single cancel waited 60 s. Each path had been reasoned about alone.

## The rule

**Only evidence ends a cancel, and a cancel delays only what it can affect.**

| Part | Meaning | What it replaced |
|---|---|---|
| Only evidence ends it | A receipt, a request that repeats it, a proven state without its order, or its deadline in proven block time. If the rest of its request would shorten that deadline, the rest fails | The deadline fell to an order's 3 s after a read of the id, or on one endpoint's status. |
| It reaches a correct node | Once overdue, it goes to f + 1 endpoints at once, on any connection that has proven a block of this chain | TypeScript tried one endpoint at a time, and only with a proof under 3 s old |
| It delays only what it can affect | Nothing waits for a *void* cancel. A cancel-all waits for no request that is itself only waiting: orders and payments there fail, and other cancels follow it, before any later order | Only a revocation looked behind the head of the queue, and only for cancels that it repeated |

A cancel is void if a proven state has no order, and no trigger order, that it names, that state is `max_clock_skew_ms` younger than the call, and no earlier request of the client can place one after that state. The client asks only after
a `rate_limited` refusal, twice a second at most. Void cancels are left out of `after`, so the next request that executes supersedes them. Nothing is renumbered or reordered.

A false endpoint can claim `rate_limited`. That costs a query, and can turn the rejection of a useless cancel into an error. It cannot make a cancel void, because the state is proven and younger than the call.

## Options for the backlog

Only the last was built.

| Option | Verdict |
|---|---|
| Send the new cancel in a second session | Its first version is already out when the stall shows, so it can execute twice. Orders and closes still wait |
| Append the backlog to the new cancel | The request is free only if half of its cancels name open orders. An appended cancel that has already executed adds a rejection to a plain result |
| A chain rule that makes such cancels free | The chain cannot tell the cancel of a refused order from any other useless request |
| **Drop void cancels** | After 200 requotes without allowance, a single cancel commits after one order lifetime: 4 s for the whole test, against the deadline of 60 s |

The earlier entry rejected the last option, because an undecided order can execute after the proven state. So the check stops at the first such order, and the wait is that order's lifetime.
A close that is sent within that lifetime can expire behind it, and needs one action of allowance like any order. The latest pending schedule is never void, and waits for one action's refill.

The C++ client has no such check. Its only user with substitutes is the command line, whose requests have a session each and thus no backlog.

## Wrong guesses

The seeded simulation of the Python client, with its checker unchanged, refuted three versions of the third part. The final one passed 12,000 seeds.

- *A revocation can go to the front with the cancel-all behind it.* The cancel-all can be in another session, and then overtook it (seed 23). A plain cancel-all now waits for an earlier revocation.
- *Any cancel-all can replace a waiting schedule.* One of another trade key may never execute.
- *A waiting cancel that the cancel-all repeats can be dropped at once.* An exported cancel-all expired after 3 s, and the dropped cancel was lost (seed 3,051). Such a cancel now follows it.

## A restarted program

A number ends only the requests of its own session, and a restarted program cannot sign for a key that it does not know of.

| Option | Verdict |
|---|---|
| **Number exported requests and batches in the fixed nonce's session** | Chosen for those without cancels. One result ends them all, whatever their lifetimes. The export fixes the number, so a later request supersedes one that was signed in advance |
| The same for those with cancels | Built, and removed. A logged cancel or revocation was lost if another request was submitted first. They have a random nonce again |
| The same, and send a superseded export's cancels again | It changes the logged id, and cannot help a watchdog that holds only the bytes. The chain cannot tell those bytes from a delayed request of an earlier run |
| A second fixed session for exports | It needs a no-op at each start, which every first result would wait for, and exports would still supersede each other |
| A chain rule by which the owner's number ends its trade keys' requests | One more lookup for each request of a trade key, in one direction only, and it breaks programs that use one nonce for all keys |
| A committed marker of the latest expiry, which the next run reads | A cancel of a trade key would wait for the owner's allowance |
| **Delay only the first results** | Chosen for the owner of an account with a trade key, for one order lifetime. An old order can still execute meanwhile, but not after the result |
| The same for every key and the longest lifetime | It would end everything, but each program with a trade key would get no result for 20 s, which is no better than having no `session_nonce` |
| **Short lifetimes, and a wait of one lifetime at the start** | Built first, and removed. A cancel or revocation took 3.6 s after each start, and was never sent through a lagging node. An order lived 6 s, and a market order bought 4.7% above the mark price. Payments lived 3 s. Exported cancels and longer lifetimes still survived |

The wrong guess was that a wait of one lifetime at the start is harmless. It broke three promises to mend one.

No request waits now, and no lifetime changes. The owner's results in the first 3 s cost one query, and wait out the 3 s if the account has a trade key. The result of a request of only cancels with a revocation does not wait, because the next call can revoke another stolen key. Numbers take 9 bytes.
What remains: a request of another key than the first result's only expires, unless it is a trade key's order and the result is the owner's, of no revocation. An export or a batch with cancels also only expires.

No client can remove that remainder and still answer promptly. An old request stops being executable in only three ways: it expires, a higher number executes in its session, or its key is revoked.

- Only its signer can advance a session, and a restarted program need not hold the old run's other keys. To revoke them would end other programs too.
- An exported cancel must outlast every later request of its own run, so no session of that run may cover it, nor may two exports share one. Each needs a session of its own, and a restarted program has no list of those.
  The chain has none either, because a session has no record before its first request executes.

So the first result would have to wait for the expiry, 20 s. The 3 s that the owner's results wait are the same argument for orders: a cancel's result that came sooner could be followed by an old order of a trade key.
A fix needs a new action on the chain, by which any key of an account ends all requests with a given tag that were signed before it. That changes the encoding of requests, and is a feature.
