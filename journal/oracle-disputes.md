# The first report of a gap pauses its market

Status: partly superseded by [unanswered-reports](bugs/unanswered-reports.md).

## Problem

A pair that opened after one oracle had reported a 20% gap, and before a second confirmed it, gained $9,860 on $20,200.
[The first analysis](pairs-before-a-gap.md) asked only who should pay the losing side's deficit, and wrongly called the gain inherent.
But the chain has seen the same report as the pair, so it can prevent the deficit.

## Options

| Option | Verdict |
|---|---|
| Count the loss to the worst unanswered report in `lag` | Not built. The initial margin is per account, so one false report of 10^9 would fail the fill check of every maker with a short, in all markets. One taker, or a liquidation, would then cancel their orders. It would also block their withdrawals |
| Pause the market's takers | Chosen. It changes no margin, so a false report liquidates nobody, cancels nothing and blocks no withdrawal. It also protects stale quotes, which paid four times as much as a pair |

These decide when the pause starts and ends. The rejected ones were argued, not built.

| Choice | Rejected alternative |
|---|---|
| It starts beyond the maintenance margin | At the 2% of agreement: smaller gaps cause no deficit, and honest feeds differ that much in a fast market |
| It lasts until a majority has published 2 s later | Until any later majority: a slower feed that repeats the old price would end it. A fixed time: too long for fast oracles, or too short for slow ones |
| The cooldown is 100 times the pause | A fixed hour: an honest oracle's short glitch would cost as much protection as an attack |
| There is no cooldown if the oracle price has moved by half the threshold | If the report is no longer far: a faulty oracle could alternate across the threshold for ever. If the price has reached the report: honest reports overshoot in a crash |

Two choices replace ones that were built and then defeated on a local network.

| Choice | Defeated alternative |
|---|---|
| A dispute counts as at least 2 s | Its exact duration: a faulty oracle paused only the blocks with a funding sample, and cut a rate of 4,000 ppm to 2,280. With exact timing the rate was 0 |
| A later move of the oracle price also ends a cooldown | Only a move during the dispute: at the start of a crash the fastest honest oracle got a cooldown, and after its next report a taker gained $19,462 on $10,100. The cost is that a faulty oracle regains a dispute with each move of 2.5%, however slow |

## Results

All four strategies of the first analysis now get `market_stale`, and the older short gains its whole $20,000. An oracle that lies in
every block of 250 ms pauses a market for 2.25 s in every 227 s. The search for profit has a mode in which one oracle leads by 2 s, and
a planted bug shows that it finds the deficit without the pause.
