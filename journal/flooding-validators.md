# Validators that flood

Status: current.

The simulator passed with 33 liars long before real machines did, because its network has no processor cost. All runs: 100
validators on 34 eight-core machines, 20,000 orders/s at one per signature, 2 million resting orders, 250 ms blocks, 33 running
`furrow-liar` with every behavior. One run each.

| Step | Commit | Committed | Longest gap between commits | Finding |
|---|---|---|---|---|
| First run, 25 s | 2fbaf57 | 100% | 2.2 s | p99 3.9 s. Within a minute more, answers to queries and block requests took 60 MB/s of each honest uplink, and hints that listed junk took 157 MB/s of the leader's downlink |
| Answers limited per peer; 48 hinted batches per author | 015eb29 | 44% | 30 s | Worse: the liar had gained a behavior, false validity claims, and each honest validator got 46,000 control messages a second |
| Message-rate limit per peer; the three mempool changes below; liars on machines of their own | 75f0ac2 | 100% | 3.1 s | p99 4.0 s |

The last step changed several things at once, so it does not show each one's gain. Liars that share a machine with honest
validators also saturate that machine's network stack, which no protocol rule can prevent.

## Mempool faults that the runs exposed

- **Deferral caught honest authors.** A restarted or overloaded validator fetches batches of every author, and recorded them all as withholding.
  A deferred author got one batch per block but seals two, so its backlog never drained: with only 15 liars, p50 was 3.9 s and 8%
  of the orders expired. Excusing authors after a new link was tried and dropped, because a review showed that one faulty leader
  can invent batches in anyone's name, and that a withholding author could excuse itself. Withheld batches now count per proposer, and
  deferral needs more than f of them. The limit is in bytes.
- **A quorum of hints is every honest validator** when the liars hint falsely, so one honest validator that missed a batch
  blocked it. An overdue batch now needs f / 3 fewer holders.
- **The admission window was nearly the pool's capacity**, so honest batches were dropped. The pool is now 96 MiB and the
  window at most five eighths of it.

## Details at release 0.5.0

### Who pays for requests that do not execute

A batch counts as its author's if the author sent, signed or offered it. Serving a batch proves nothing, because a validator also serves
what a leader has invented in its name. A validator keeps an author's batch only if the author's *unexecuted balance* covers it together
with its other uncommitted ones.

An author whose balance falls below the *warning level* is *warned*, until the balance is back at its initial value. The balance then still pays for the batches that arrive
within a second, which the author admitted before it knew, and is reduced to the *warned balance* afterwards. An author also counts
itself as warned if more than f peers say so.

A balance does not limit the rate. So while the others' batches commit later than the [target delay](../docs/mempool.md#the-window), up to f authors whose recent requests mostly did not execute
are *throttled*. Their common share of a block then halves, down to one batch, and afterwards doubles in four target delays. Their batches get no early checks and no overdue reports.
An honest validator can be throttled because of its clients, but only while the chain is late.

#### Duplicates

The leader chooses which copy of a request executes, but a copier has to receive the original first. So of the copies that do not execute, the one that arrived first
is free, and the others are *late*. A faulty leader or relay gets a request before the other validators do. An author with less than 7 MiB left therefore sends each request to all peers itself.

#### Sessions

A leader can get a session's request skipped by listing it before its `after`, or after its successor. Nobody can tell that from a client's own doing, so the account's capital pays instead.
In each minute of block time, its unexpired skipped requests count as executed up to its *funded actions*: the available actions of its [allowance](../docs/exchange-rules.md#allowance), up to a minute's refill.
The allowance itself is unchanged. A further copy of such a request is a duplicate, and uses none of them.

#### Signers

A warned validator passes the cost on. A *client* is one signer at one [address](../docs/api.md#how-clients-share-a-node) or follower. Half of what its executed requests add to the balance is its *credit*, which
no other client can spend. A request that does not execute is paid from that credit. The largest credits are reduced if all together exceed both 4 MiB and the balance less 4 MiB.

The remainder is a *debt* of the request's two *payers*: its account, and its address or follower. Neither alone is to blame, because anyone can submit an account's requests, and clients can share an address.
A validator's own copy always arrives early there, so a duplicate also counts if more than f peers report that they charge for that signer's.

A payer's *usage* is its debt plus its uncommitted bytes, counted separately for [cancels](../docs/api.md#cancels-and-oracle-prices), and for an account's owner key and all its trade keys. A request is admitted if any row holds,
and is otherwise refused as `rate_limited`. Oracle prices are exempt. B is the balance less all credits and the validator's uncommitted bytes, so the largest debtors are refused first.

| Who | Stays within |
|---|---|
| The client's uncommitted bytes | Its credit |
| Both payers | The *large limit*, max((B − 4 MiB) / 8, B / 2,048); or one request of any size while B exceeds 3 MiB |
| Either payer | The *small limit*, max((B − 4 MiB) / 1,024, B / 8,192) |
| The account | Its *funded limit*, which falls to zero as B falls from 3 to 2.5 MiB |
| Both payers | The funded limit, which here falls to zero from 2.5 to 1.5 MiB |

The funded limit is 4 bytes for each of the account's funded actions, up to 32 KiB. By default $7,000 cover the largest request.
Inline requests neither earn credit nor cost any, so a validator broadcasts for 10 s after such a refusal.

A key without an account costs nothing, so a gateway's [optimistic admissions](../docs/gateway.md#a-node-that-is-behind) have only their credit and their address's large limit. An account has separate debts through each follower,
because a follower's account check is not repeated.

#### Leaders

If a committed batch is mostly unexecuted, the validators that got it from its author confirm that to all others. With more than f confirmations the author
pays; otherwise the leader does, from its *leader budget*. A batch that a quorum holds always has enough.

Inline requests, and batches that a leader lists without a quorum of holders, may have none. So a leader gives each validator an nth of its budget as its *sender allowance*, and
reserves such bytes from it until their block commits. No sender can then put an honest leader in debt. A validator whose allowance
is used up is told so, and broadcasts during that leader's terms.

A leader is *exhausted* while a quorum reports that it is in debt. Validators then vote for its blocks only if they already hold every batch. A restarted honest leader can be in debt, and
lists only what a quorum holds once more than f report that. If more than f leaders are exhausted, none is treated so.

### Limits and constants

- A validator cannot tell a new client from one more account of an attacker. So while others keep B low, a client without credit has only the limits above, until its first requests have executed.
  About 100 accounts at as many addresses, or 5,000 at one, leave it the funded limit or 1.5 KiB. About $1 million in 70 further accounts takes the funded limit from the clients at the same address,
  and twice that at as many addresses takes it from all, as do some thousands of empty accounts. Thousands more lower the small limit below one order.

#### Constants

| Name | Value |
|---|---|
| Unexecuted balance | 40 MiB at first and 64 MiB at most; 2 KiB/s; a debt lasts at most 10 s |
| Warning level; warned balance | 38 MiB; 8 MiB |
| Debts and credits | Halved every hour; 100,000 payers and clients, of which half can have credit; credits end with the warning |
| Leader budget | n × min(8 n, 256) KiB at first and 2 n MiB at most; 1 KiB/s; a debt is at least 128 KiB and lasts at most 24 h |
| Sender allowance | An nth of the leader budget, at half its rate |
| Wait for confirmations | 3 s; 16,384 batches |
| Requests with a free duplicate | 400,000 unexpired ones; further duplicates are late |
| Skipped requests of sessions that count as executed | 2,000,000 a minute |
