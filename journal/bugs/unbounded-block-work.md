# Ten requests stopped commits for 5 s

Status: current.

## Problem

The independent, model-run exchange test sent ten requests of 256 orders with 1,000 fills each. Admission and the view timer counted
2,560 actions, but the block made 2.4 million fills, and honest leaders timed out. One request could also emit over a million events
into one receipt, which no reader accepted. The only limit was 2.4 million events per block, checked between requests. Rejected
`fill_or_kill` orders did the same work without any event.

## Options

| Option | Verdict |
|---|---|
| Lower the block's limit on events | Whoever comes first gets all later requests skipped |
| Charge fills to the allowance | $7.3 million saves up 4.4 million actions, so the burst remains |
| A limit for each request, or each account | The sender splits the sweep |
| A share by equity | Transfers reuse the same equity within a block |
| Free units for each action, a limit for each request, a pool for the block, and then a share by allowance | Chosen. Transfers add no allowance, and nobody can use another account's share |

## Fix

See [Work](../../docs/exchange-rules.md#work). An order at its limit ends as one at `max_matches_per_order` does. A `cancel_all` at its limit
leaves unfillable orders to the timed cancels.

`cancel_all_in_market` at first used no pool, because its remaining orders stayed fillable. It could then still reach the block's limit on events
with 150 requests. It also scanned all of an account's orders, and was rejected without the allowance for that. It now has an index by account and
market, needs no allowance, and leaves its remaining orders unfillable too.

A rejected `fill_or_kill` order also costs one action of allowance for each step. With 16 free steps, 486,000 of them had delayed others by a second.

## Tests and cost

`WorkBudgetTest` covers each limit. In the original case an unrelated order now takes at most 0.4 s. A request makes at most about 18,000 fills.
The new index takes 52 MiB at 2 million resting orders. `exchange_benchmark` with 5,000 actions a block gave these nanoseconds per action, in
three alternating runs on a busy machine: 1,274, 1,380 and 1,393 for version 3; 1,430, 1,395 and 1,535 for version 4 without the index; 1,515, 1,507 and 1,679 with it.
