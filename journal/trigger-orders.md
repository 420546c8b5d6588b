# Trigger orders

A position was unprotected while its client was offline. [exchange-rules.md](../docs/exchange-rules.md#trigger-orders) has the rules that resulted.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is an order due? | Whenever the mark price is beyond its trigger price, at its turn | Latching at the crossing moves 100,000 orders to a queue in one block, which is unbounded work. |
| What does the slippage refer to? | The mark price when it fires | A bound around the trigger price never fills after a gap, when the stop matters most. |
| What bounds a block? | A budget of events, like that of the liquidations. Each order gets a whole request's work | With the takers' pools, a sweep could reduce a stop to 8 fills, and a crash could starve the takers. |
| Who goes first? | Markets take turns. Within one, the furthest crossed | One queue lets a crash in one market delay all others by seconds. |
| How do exits know their entry? | By its client order id, which survives a replace. The order has one flag | A link in the order record has no room in its cache line. |
| What does a fired exit do to the other? | That keeps what neither filled nor rests | Cancelling it leaves no stop after a take-profit that found no liquidity. |
| What keeps the table from filling? | $1 of equity each, and a sweep that runs only while a quarter is in use | A check after each fill would cancel up to 1,024 orders within a taker's request, and a poor account's only stop. |

An order that would fire at once is rejected, because it would otherwise be a way to run ahead of the next block's takers.

## What was wrong at first

- **`cancel_order` cancelled trigger orders too.** All three clients let a `cancel_all` pass an undecided `cancel_order`, because it repeats that. For a stop it does not, so
  the stop stayed armed. Making `cancel_all` wait would slow the emergency cancel. `cancel_trigger_order` is therefore an action of its own, and `cancel_order` names the mistake.
- **No bulk cancel touched trigger orders.** A stolen trade key's stop *entry* then outlasted `[revoke_trade_key, cancel_all]`, and in a test lost $47,000 of $1,000,000 to an accomplice.
  The exits of a cancelled entry also held their ids until its removal. A bulk cancel now removes at once whatever could open a position. An account has at most 128 such orders, which bounds that work.
  A watermark would need no limit, but cancelled orders would stay in the account's proof.
- **A stop that the loss budget blocked was gone.** Left at its price, it would fire in every block, at the head of the queue and for free. It is placed again one tick further, for one action.

A stop that lacks liquidity within its slippage is not retried: that limit is its owner's instruction.

## Measurements

One shared AMD EPYC machine with a load average of 60 to 135 on its cores, so single times vary by a tenth or more.

`exchange_benchmark --benchmark_filter=fire_stop_losses`: 1 million accounts, 400 markets, 2 million resting orders, 200 actions in each block of 10 ms. One run; CPU time of a block.

| Stop-losses | Before the drop: p50, p99 | The 4 s after a 3% drop: p50, p99 | Blocks that fire |
|---|---|---|---|
| 0 | 0.33, 0.53 ms | 0.57, 0.99 ms | 0 |
| 100,000 | 0.35, 0.54 ms | 1.70, 2.68 ms | 230 |

A firing costs about 3 µs, or twice an ordinary action there: it is an order, a fill and three index removals, none prefetched. The budget, not the CPU, sets the 2.3 s.
Waiting orders cost three index lookups for each market and block.

Without trigger orders, `execute_flow/actions:5000` before and after the change ran side by side six times. The ratios were 0.93, 0.99, 1.00, 1.02, 1.11 and 1.17, so the noise
hides anything below a few percent. An action then tests one counter of the table, and a fill or a cancel one flag of its order.

Four validators on 9 shared cores over loopback, three-chain commits, blocks at least 5 ms apart, 200,000 resting orders, 20,000 orders/s at 10 for each signature, and a 3% drop in a run of 15 s. Alternating runs:

| Stop-losses that fire | Longest gap between commits | p99 |
|---|---|---|
| 100,000 | 63, 18, 130 ms | 84, 40, 231 ms |
| 0 | 72, 21, 45 ms | 85, 49, 53 ms |

Afterwards `/trigger-history` took 9.5 to 12 ms at p99 for accounts with 32 rows. Neither was measured with 100 validators or a long chain.
