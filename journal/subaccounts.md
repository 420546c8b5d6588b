# Subaccounts, isolated margin and leverage limits

A trader could not separate two strategies, limit the loss of one position, or give a trade key only a part of the capital. Several owner keys did that, but each needed its own backup.

## The key of a subaccount

A subaccount is an ordinary account, so no margin rule, stream or history changed. The question was how the rules know that a signer is its parent.

| Option | Result |
|---|---|
| The key is a hash of the parent's key and an index, and a record names the parent | Rejected. A block is ordered before it executes, so the parent's requests for a subaccount that the same block creates would count as a stranger's. Half of all hashes are also points of the curve, so a deposit to a subaccount that does not exist would create an account half of the time. |
| The key contains a hash of the parent's key | Rejected. It needs no record, but a SHA-256 in the batch checker, the gateway, the mempool and the executor for each request of a trade key. |
| The key contains 24 bytes of the parent's key, the index and a tag of 6 bytes | Chosen. A trade key fails the comparison of one word. Finding a private key for 24 given bytes takes 2^192 / (number of accounts) attempts, and breaking Ed25519 takes 2^126. |

Only the parent's transfer creates an account with the tag. So no action was added, a mistyped key loses nothing, and nobody can enlarge another account's proof.
A circular list through 4 reserved bytes of the owner key records proves which subaccounts exist. Without it, collateral in a forgotten index would be lost.

**Sessions stay with their account,** although the first design keyed them by the parent. One session across accounts would have changed the block order, the admission and the submitters of three clients.
It would save one commit, and only after the first use, because a gateway refuses an order of an account that does not exist yet. The clients wait for the transfer instead.

## What a selfish trader or a thief gets

| Attempt | Result |
|---|---|
| Many subaccounts for their allowance or their state | Each costs the entry fee and starts with 50 actions, like any account that a transfer creates. |
| A trade key moves collateral to a subaccount with a fresh loss budget | A trade key can sign no transfer, and acts only for the account that added it. |
| `withdraw` from a subaccount | Its default destination would have been a key that no bridge can pay. It is now the signer. |

The first rule had a flaw for honest traders. An emptied account loses its allowance, so the order that follows the next transfer would be `rate_limited` for 3 s with $20 of margin, which is its whole lifetime.
The parent's transfer now moves up to 50 of its own actions, which adds none.

The first clients let a close without `--isolated` succeed with "no position" while an isolated one was open. That is now an error.

## Leverage limits

| Question | Decision | Rejected |
|---|---|---|
| Where? | A provable table, with a flag in the account's first cache line. Its fee is that of trade keys. | Ten entries in the account's reserved bytes: a program that sets a limit in each of its markets would fail. |
| Who? | The owner. A trade key can only lower a limit, and never pays a fee. | The owner alone: programs call `setLeverage` at each start, with a trade key. |
| With open orders in the market? | A lower limit is rejected. | Accepting it: orders that reserved margin at 10x would show ten times the depth that can fill, at no cost. |
| One limit for all markets? | No. | Each change would revalue up to 4,096 positions for one action of allowance. |

A cached valuation assumes that a lot's value minus its margin moves by at most the market's drift. At 1x the margin of a short position grows as fast as its loss, so such a position counts twice in the exposure.
`SmallPriceMovesAreNotHiddenByTheCachedValuation` allows too large a withdrawal without that. Its first two versions passed without it: one compared only the reasons of the rejections, and one moved the price
in a single step, which the drift counts twice, for the oracle price and for the mark price.

## Measurements

`exchange_benchmark --benchmark_filter=execute_flow/actions:5000`, with both features reverted and with them but unused, side by side on two cores that were swapped after each run. The machine was shared, at a load average of about 50 on 32 cores.
Neither hardware counters nor callgrind, which cannot reserve the store's address space, were available.

| CPU time per action, ns | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Without | 1,278 | 1,338 | 1,344 | 1,372 | 1,262 | 1,526 |
| With | 1,293 | 1,349 | 1,299 | 1,628 | 1,249 | 1,499 |

The median ratio is 1.00; five are within 3.3%, and one is 1.19. An order and each party of a fill test one flag in a cache line that they read anyway.
