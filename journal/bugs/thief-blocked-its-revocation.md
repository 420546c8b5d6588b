# A stolen trade key could block its revocation

Status: fixed; the first two causes in rules version 6. Found by an independent, model-run test of stolen keys, and reproduced by the tests below.

## How it showed

While a thief kept sending requests, the owner's revocation was refused as `rate_limited` or `overloaded`.

## Causes and fixes

| What the key shares with its owner | Fix |
|---|---|
| The allowance and the overdraft. All revocations of a request counted as one released resource, so two keys and a `cancel_all` without orders were not free | Each distinct key counts, plus one for the cancels, whose targets the thief controls |
| The two reserved session records, and the saved allowance for the last quarter of the table. A client's first request needs a new record | A request that revokes a key may have a record regardless. An account has at most 4 of those |
| The account's share of a gateway, if both use one address or proxy | The connections of the trade keys have a share of their own |

| Rejected | Why |
|---|---|
| Execute the revocation without a record | The session's earlier requests could follow it, and its later ones would wait forever |
| No limit on those records | Adding and revoking a key would fill the table without capital |
| Count only the owner's records | The thief still spends the allowance that an owner with two programs needs |

The work limit delays no revocation, and a `cancel_all` marks the orders that it cannot remove. The gateway's buckets and the mempool's debts were already separate.

## Tests and cost

`SessionTest.RevocationsNeedNeitherAllowanceNorTheRecordsThatAThiefCanUse` and `TrackingShareTest.TradeKeyAtTheOwnersAddressLeavesItAShare`.

One added key pays for 4 free actions instead of 2. An account can hold two shares of its address, as two accounts can. A derived table has 4 bytes for each account.
The session table keeps its capacity, because that fixes the pages of version 5. So revocations [cannot always get a record](revocations-took-reserved-session-records.md).

A connection that a trade key had used first stayed in the keys' share, with the owner's later revocation. The owner's first admitted request now moves it, which the gateway's test checks.
