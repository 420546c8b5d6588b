# The load generator

Status: current. [A moving market](#a-moving-market) replaced the static prices of the first section as the default.

All figures are from one 32-core virtual machine that compilers and other clusters shared, with single runs.

## Keeping the book at its size

The generator is open-loop, runs on several machines, and many runs share one preload. So it cannot know which of its
orders are still open. A cancel that finds no order also blocks that `client_order_id` until the request expires.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Track open orders from results | A maker's fills arrive in other shards' receipts. The state is lost between runs, and queries for a million accounts would take longer than the run. |
| Fresh ids, cancelled later | Each refused cancel leaks an order. With half of 800,000 orders/s refused, that is about 5 million a minute. |
| Never touch the preloaded orders | Every cancel would hit a recent order in the cache, which flatters execution. |
| Fixed ids for all orders | Bounded and stateless, but a filled order's id is blocked by its next cancel, again and again. |
| Fixed ids for orders that are never filled; expiring fresh ids near the best price | Chosen |

The last works because two shares of real flow nearly coincide: 49% of new orders are within 10 ticks of the best price,
and 43% of deleted orders live under 250 ms. Making the near orders the short-lived ones gives 47% for the latter. The only
feedback is one bit per fixed id, set when its order failed, so that the next use skips the cancel.

At 20,000 orders/s on a book of 200,000, the committed events per order were 0.551 placements, 0.442 cancellations, 0.079
fills and 0.009 late cancels, with no rejects; the book grew by 1%. With 70% of 1,000,000 orders/s refused for 6 s, a
book of 1.95 million grew by 8%, within what the 20 s expiry of the near orders bounds.

The price is that the mid price is static and the deep book is never traded. `--price-drop` covers that case.

Giving every account a resting order would cost a million signatures in each preload, on each validator. The busiest
20,000 accounts hold the book instead, which takes about 26,000 requests. They send 85% of the flow anyway.

## Cost

One thread signs 20 to 40 ms ahead and another sends and verifies; that pair is a lane. Lanes share the accounts, because
splitting them would put the busiest account's 12% on one thread.

| Load | Generator's cores | Send lag p99 |
|---|---|---|
| 20,000 orders/s, 10 per request | 0.20 to 0.27 | 1 to 3 ms |
| 120,000 orders/s, 1 per request, pinned to 8 shared cores, 6 lanes | 4.3 | 1,302 ms at load average 55 |
| 1,000,000 orders/s, 10 per request, the same, 5 lanes, 70% refused | 3.8 | 251 ms at load average 54 |

A request costs 36 µs, twice the 18 µs of a signature on an idle core: a cold account's key must be derived first. The
lag showed that 20,000 requests/s per lane left too little slack, so a lane now takes 15,000; that change was not measured
by itself. At the low rate, 46% of the profile is the kernel waking threads for 2,000 frames a second. Sending in larger
bursts would cut that and the gateways' cost too, but real traders do not coordinate, so the step stays at 1 ms.

## The resend storm

The first client resent a request after 3 s without a result, and retried every refusal of a resent request after 200 ms,
since the first copy might still execute. On a real cluster at 2.3 times its capacity, it made 22 million resends for 6
million offered orders. Each rule was reasonable for one failed validator and wrong for a slow cluster. Now a request that may
have left a validator is sent at most three times, never to an endpoint that has just refused, and is otherwise watched by id.

## Replaying real flow

Global order matters, and only one validator's batches keep it. Waiting for each commit would take 15 hours for the 72,789
requests of the Bitstamp sample. A window of 4,096 through one connection takes 15 s, and the tool checks that each
request committed in turn. All 284 fills matched in maker, price and size.

## A price drop

On four validators at 20,000 orders/s with 2 million resting orders, a 20% drop liquidated all 10,000 leveraged accounts at 4.0
blocks/s, with p99 789 ms and a longest commit gap of 261 ms. In a second run with 200,000 resting orders, the independent
checker's reference model reproduced every receipt.

## A moving market

Release 0.2.0 refused 3 to 21% of the daily load once prices wandered, and no benchmark showed it. Constant prices, and sine waves
of 20 ticks, never leave resting orders beyond the mark price, where the funding scan did its work.

The default is now a random walk with trends, computed from the seed and the start time, so that shards agree without communicating.
Nine tenths of the book is idle, 100,000 accounts hold leveraged positions, and arrivals are bursty. The report also counts
refusals on the first attempt, which a resend used to hide.

| Attempt | Result |
|---|---|
| Standing orders 11 to 50 ticks from the mid price, as before | The walk moves 20 ticks in a second, so most were filled before their requote. The cancel then blocked the slot's id: at 200,000 orders/s, 24% of the actions were late cancels and 15% were rejected. Rejections are cheap, so this flatters the node. |
| Quantities of 150 to 249 lots | 40% of the fills left a remainder below the minimum notional, and each liquidation took about 12 fills. |
| Ten times the distances, and quantities in steps of 150 lots (chosen) | In short runs, no rejections at 20,000 orders/s and 0.5% at 200,000, with 0.18 to 0.24 fills per order against 0.08 at constant prices. |

A fresh id for each requote would avoid the blocked ids, but a later run could not know which ids are open, so it was not built.

Over five minutes with a crash, 4.9% of the actions were still rejected that way, and 19% at 1,200,000 orders/s, because a slot kept trying its blocked id.
It now changes the id after one rejection, which left under 1% at 200,000 to 600,000 orders/s. The five-minute run, where a slot is seldom used, still has 4.7%. A crash still halves the book, because it fills every idle bid and nothing replaces those.

Another distortion remains. The generator does not retry a refused cancel, so under overload more orders are left to be filled:
0.36 fills per committed order at twice the capacity. The committed rate under overload therefore understates the work done.

Two faults of the generator appeared on 100 validators. It chose its number of lanes from `--rate` alone, and fell 305 ms behind during
a step to five times that rate. And a failed query in the final liquidation check discarded the report of a five-minute run.

## Details at release 0.5.0

### The order mix

| Share of actions | Action | Price |
|---|---|---|
| 18% + 18% | A maker cancels one of its *standing* orders and places another, post-only | 110 to 500 ticks behind the mid price; a quarter up to 20,000 |
| 12% | A maker replaces a standing order | The same |
| 21% + 21% | An order, cancelled within 250 ms | Within 11 ticks of the mid price |
| 3% | An order that rests until it is filled or 20 s pass | The same |
| 7% | An immediate-or-cancel order | Crosses by 11 ticks |

The mix follows an hour of Nasdaq order messages, and the shares by distance follow Bitstamp's BTC/USD book. At the default price of
100,000 ticks, orders are for $15 to $1,500. The busiest accounts, one per 100 standing orders, are the makers. A standing order keeps
its `client_order_id`, market and side, so any number of runs can share one preload. Each run starts from the prices that the previous one left.

### Reactions to faults

| Event | Reaction |
|---|---|
| A connection closes, or is silent for `--response-timeout-ms` | Its open requests go elsewhere. It is redialled every 250 ms. |
| An endpoint is silent or slow while others commit | Its requests move to another endpoint, in order. The timeout follows the measured latency, from 200 ms to `--resend-timeout-ms`. |
| Refused as `no_quorum`, `consensus_stalled`, `recovering`, `syncing` or `disk_full` | The endpoint is avoided for 500 ms. The request goes to another, unless all are refusing. |
| Refused as `overloaded` | Final. The endpoint is avoided for 100 ms. |
| A cancel fails or is resent | The requests that name it in `after` are signed and sent again. |
| A session's request has less lifetime left than a commit takes | It is not sent again, or at all. |
| A later request of the session executes first | Skipped, as that request's receipt proves |
| An invalid proof, a malformed frame or an early `expired` | A violation, also in the preload, unless `--tolerate-lies`. The endpoint is avoided for 60 s. |
| A message over 16 MiB | The connection is closed. The limit grows 16-fold once `f + 1` endpoints, or all, have exceeded it. |
| No final status 5 s after the request's expiry | Counted as `unanswered`, or `unknown` if a validator said so |
