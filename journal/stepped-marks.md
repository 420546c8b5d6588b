# Mark prices that move in steps

Status: partly superseded by [oracle-disputes](oracle-disputes.md) and [hedge-liquidation](hedge-liquidation.md).

## Problem

Rules version 2 let a price gap make equities negative, and then shared out the deficit. Each part of that machinery had a fault:

- During a backlog of liquidations, a maker that traded at a constant price fell from $2,200,000 to $624,232.
- A pair that opened between two oracle reports deposited $311,000 and withdrew $409,420.
- A shortfall of $2 cost an account $4,730, and $200 of fees suspended withdrawals in unrelated markets.
- Ranking the counterparties of one-lot liquidations took 210 of every 250 ms.
- The funding sample walked the orders of all 400 markets in every block. With prices on a random walk, 100 healthy validators
  refused 3 to 21% of 20,000 orders/s. No benchmark showed it, because all kept the price near its start.

## Decision

Several of those faults came from earlier repairs, so the rules were replaced. A mark price moves by at most half the maintenance
margin, and a pass restores that margin before the next step. No equity becomes negative, which deletes bankruptcy, deficits,
reference prices, the ranking and suspended withdrawals. The cost is that a market pauses while its mark price lags.
[exchange-rules.md](../docs/exchange-rules.md) has the result.

The rules were first tried in a Python model. Building them changed these:

| Model | Product | Why |
|---|---|---|
| Deleverage the position that increased last | The one that opened or doubled last | A pair that opens before a gap could sell $10 to a large, old long that quotes, which would then pay for the pair's losing side. The model's old holders had no orders, so its search missed this. Exact ages for each lot need unbounded state, and a mean age lets a small old position hide a large new one |
| Ties by account id | By trade id | The order is then a linked list instead of a tree |
| A pass visits all accounts by id | Those that have had a fill, by first fill | Accounts that never traded cost nothing |
| 262,144 events a second; a position costs 1/64 of one | 131,072; a position costs 1/128 and its account 4/128 | Measured; see below |
| The liquidation fee is taken at each fill | Once, after the last fill | An early fee used up equity that later fills needed, and the fund then paid it back to uninsured accounts |
| A pass closes the positions of an expired market | They are closed from the market's own list | A pass skips accounts by a cached bound, which knows nothing of expiry |
| The allowance stores its points | It stores the missing points | A refill from equity would otherwise value all positions for each request. A lower bound now usually shows that the allowance is full |

A review on a running network then found four more faults:

| Finding | Change |
|---|---|
| A hedged account with $5,332 at the oracle prices ended with $0 and cost the fund $1,712, because its losing leg closed at the oracle price and its winning leg at the mark price | A pass skips an account that awaits a gain, while it can survive any step. Scaling the lag by the net loss was rejected: counterparties would pay while the account kept equity. To keep a skipped account safe, a reducing fill must now leave the maintenance margin |
| A $10 bid above the oracle price blocked all better asks of a paused market | Such an order is rejected |
| Storing missing points let equity that arrived by a trade fill the allowance at once: 5,986 actions for $3.20 | A trade whose gain exceeds five times its fees counts as a transfer, which raises the price to about $0.02 an action |
| Levels of the sampled block's own orders counted towards the 1,000th | They are left out |

## The budget

The model assumed two events for each liquidation. In the benchmark's crash, each of 100,000 liquidations takes about 12 fills against
small bids. An event cost 5 µs, nearly all in cache misses, so a block of 10 ms took 11 ms at the median. Prefetching the makers that
a taker will reach gave 6 ms. Revaluing an account with one position costs about 180 ns, and a further position 50 ns.

| Events a second | Pause in that crash, estimated from 1.5 million events | Cost meanwhile |
|---|---|---|
| 262,144 | 6 s | 60% of the executor's thread without hashing and receipts |
| 131,072 (chosen) | 11 s | With hashing, p99 9.5 ms for a block of 10 ms on Zen 3 |
| 48,000 | 31 s | p99 of about 4 ms, by proportion |

A pause stops all takers, and a slow block only delays them, so the budget is the largest with which execution keeps pace.

## The bound on cached valuations

The drift was the sum of each update's largest move, which grows linearly on a random walk, and the lag would have doubled it. It now
grows only to the largest distance from the start of an epoch, and an epoch ends at 0.2%. In one minute of the daily load, passes
visited 17 million portfolios, and 30,000 positions were revalued. The groups of portfolios and the revaluation of single markets were
then not worth their code. The epoch adds a fixed error to each interval between fills, so a fill now adds its whole position to the
exposure, not only its new lots.

The ring before the expiry queue went too. It had gained -1 to 4%, and emptying it put up to 262,144 insertions into one block.

## Results

`exchange_benchmark --benchmark_filter=daily` has a million accounts, 2 million resting orders and 200 actions in each block of 10 ms.
These are CPU ms per block without decoding and hashing, in three runs on a shared EPYC machine with a load of 50 to 70 on 32 cores:

| Prices | Period | Mean | p50 | p99 |
|---|---|---|---|---|
| Constant | Before the crash | 0.26, 0.32, 0.40 | 0.24, 0.28, 0.39 | 0.46, 0.76, 0.74 |
| Random walk | Before | 0.41, 0.42, 0.43 | 0.37, 0.41, 0.38 | 0.79, 0.73, 0.99 |
| Random walk | The first 15 s after a 20% drop | 0.94, 1.37, 1.37 | 0.40, 0.62, 0.84 | 10.6, 12.7, 10.9 |
| Random walk | The next minute | 0.54, 0.60, 0.60 | 0.50, 0.56, 0.52 | 1.03, 1.25, 1.33 |

The random walk doubles the number of fills. The slowest block of each minute outside the crash took 8 to 16 ms. A profile showed the
kernel zeroing one huge page for a growing table, which takes 11 ms in this virtual machine. The derived tables now allocate theirs on
another thread, which moved 0.7 s of one run off the executor's. In a node the hasher does the same for the hashed pages. This benchmark
has no hasher and counts the CPU time of all threads, so its maximum did not change. The undo log's own growth still stalls the executor.

With 1.6 million positions near their margin, the slowest block of 250 ms took 81 ms.

The cost per action did not fall. At 100,000 actions per block and constant prices, versions 2 and 3 took 1.32 and 1.29 µs side by
side, under a load of 150. The profile is flat and bound by memory latency. Searches in the B+ trees are its largest part, at a
quarter.
