# Risk and resource rules that keep the exchange solvent

Status: partly superseded by [stepped-marks](stepped-marks.md).

This is rules version 2. Its bankruptcies, deficits, suspended withdrawals, ranking of counterparties and premium scan are gone, and
resting orders now have a minimum notional. The fill check, the price band and the prices of resources remain.

## Problem

Under the first rules a trader deposited $100,000 and withdrew $239,464 without a price change, $8 filled the account table,
and an account with no money added 2.7 TB of history a day. The reference model agreed with all of it, because it followed
the same rules. So the rules needed properties of their own.
This entry replaces the cyclic scan, the match budget and the missing price band of
[margin-and-liquidation.md](margin-and-liquidation.md). The drift-bounded valuation cache of that entry stays.

The design rested on one argument. Only a mark price can make an equity negative. A complete liquidation pass follows each
change of a mark price, before any withdrawal. A withdrawal is paid only if the fund covers every negative equity.

## Sources

- dYdX v4, `IsValidStateTransitionForUndercollateralizedSubaccount`: an account below its initial margin may change only
  if its ratio of collateral to maintenance margin does not fall. Its `withdrawal_gating_test.go` blocks withdrawals after
  an account with negative collateral is seen.
- [Hyperliquid's auto-deleveraging](https://hyperliquid.gitbook.io/hyperliquid-docs/trading/auto-deleveraging) ranks by
  unrealized profit and leverage, closes at the previous oracle price, and never charges an account without positions.

## Risk rules

| Question | Options | Choice |
|---|---|---|
| Which accounts are checked | A cyclic scan with a budget; all of them | All. With a partial scan the deficit is unknown when a withdrawal runs. The slowest block after a 20% drop with 1 million accounts takes 38 to 47 ms, against 14 to 19 ms with the cyclic scan and smaller positions. |
| The fill check | The ratio must not fall; the closed lots lose at most their share of equity | The share. The two are equal without a minimum margin per position. With one, the ratio rule refuses a partial close of a small position because of its fee. |
| Fill-or-kill with fill checks | Undo a partial match; count conservatively; predict | Predict with the same step function over a map of changed accounts. The store has no savepoints, and a conservative count rejects orders that would fill. |
| Which market caused a deficit | Exposure; loss since entry; loss since the last complete pass | The last. The account was solvent then, so these losses add up to at least the deficit, and a counterparty returns only what it gained in that move. |
| Slippage that the fund pays | The maintenance margin (5%); none; the liquidation fee (0.5%) | 0.5%, and only for a bankrupt account. 5% is a prize for an accomplice's bid. None makes nearly every bankruptcy a deleveraging. |
| A solvent account without liquidity | Wait; deleverage all; deleverage the missing part | The missing part, at the mark. Waiting until half of the maintenance margin let a pair turn $20,200 into $22,360 with a 7.7% decline and a 5% gap. Deleveraging all takes more from counterparties than solvency needs. |
| A deficit that nobody can pay | Charge all accounts; charge the winners of other markets; suspend withdrawals | Suspend, with `fund_insurance` to end it. The first breaks isolation. The second misses winners who have closed, so it still needs the third. Accounts without a position since before the deficit are exempt, and cannot receive transfers from the others. |
| Withdrawals against a stale position | Allow; forbid; full initial margin | Full initial margin, which also covers transfers and losing trades in other markets. |
| Funding for each account as an event | Emit one per position; derive it | Derive it from `funding_applied`. Events would be up to 25 million per interval. |

## Resource rules

| Question | Options | Choice |
|---|---|---|
| Small orders | A minimum notional; capital per order | $1 of equity per order, and dust fills do not count as matches. A minimum rejects orders that existing programs and the Bitstamp capture send, and does not stop the attacks at $20 an order. |
| New accounts | A minimum deposit; a locked balance; a fee | A fee, because the other two can be withdrawn or traded away and used again. Deposits are exempt in the first quarter of the table, so a deposit still credits its whole amount on ordinary chains. |
| Allowance | Usage per second; a bucket that collateral fills | The bucket. With usage per second, one sum of capital moved from account to account gets a full allowance each time. It fits in the 8 bytes of the old counter. |
| Cancels beyond the allowance | Exempt if one action removes an order; if half do | Half. One in 256 would multiply an account's history by 256. |
| Cancel-all by market | An index by account and market; a scan | A scan that costs allowance. Order indexes are already a third of execution. |

## What was wrong in the first version

The reference models and the colluding search were written separately from the specification. They, and runs on a localnet,
found these:

- **The band applied to resting orders too.** After a 20% gap, 1 million old bids were unfillable and the first takers
  cancelled them all. Commits paused for 1.8 s and 10 to 13% of orders were refused. A budget for those cancels would be
  shared between markets again, and would keep sellers from closing for 5 s. The maker's fill check already makes such a
  fill safe, so the band now binds incoming orders only.
- **Failed liquidation attempts were free and unlimited.** 1.6 million positions of $20 in empty markets cost each pass
  404 ms. Charging budget would let them delay real liquidations. Positions under $2,000 are now deleveraged instead.
- **The premium was sampled before the takers.** An order placed and cancelled in one block set funding without risk. Only
  orders that have rested through a whole block count now.
- **Disagreeing oracles left the old mark fresh** for up to a minute, even when all of them contradicted it.
- **An emptied account kept its base allowance**, so 2 million free accounts had 200,000 actions a second.
- **Cancels began to count** towards `max_actions_per_second`, which halved a maker's limit. The default doubled.

A separate review then traded against these rules on a four-validator localnet. Its times are single runs on a loaded machine.

| Finding | Observed | Fix, and the rejected options |
|---|---|---|
| One-lot bids ended each liquidation's match and used up the budget | 60,000 bids worth $5,500 made an uninvolved short lose 74% of its position to deleveraging, beside a full-size bid | Matching repeats, and 16 book events cost one unit. Making them free would leave a block's events unbounded. |
| A taker could spend the margin of its own resting orders | $10 of equity kept a $10,000 bid that no taker could fill, and that held funding at its cap | An opening taker fill must cover `order_margin`. |
| A reduce-only order could rest at a price that its account cannot afford | $1,005 set funding in a book without asks, and no taker could fill the bid | It rests only if it passes the fill check. Rejecting it at admission would refuse a close with a wide price bound. |
| A withdrawal after placing that order had the same effect | $1,000 held funding at its cap | The premium ignores prices beyond half of the initial margin. A check at each debit would miss the other ways to lower equity. |
| Orders that fail the fill check rejected post-only orders | Seen with the bid that $10 backed | A post-only order removes what a taker would remove. |
| A rejected fill-or-kill order was charged after its scan, at 16 steps per action | 2,000 accounts of $3 kept the chain busy for 10 s | The allowance limits the scan, at one step per action. A shared budget would let one account reject others' orders. |
| An account with a position and under $1 of collateral earned no allowance | With $30 of equity it could not close once its reserve was spent | A position earns the base rate. |
| An imported account could exceed 32 reduce-only orders, and each fill visited all | With 100,000 of them, one order took 21 s | Visit the first 32. Cancelling the others at the upgrade would lose resting orders. |
| An account near its maintenance margin was revalued whenever any market moved | 1.6 million positions added 20 ms to each such block | Revalue only the markets that moved: 2 to 3 ms of CPU time for one market, and still about 40 ms for all 400. A budget would leave the deficit unknown. |
| Each new account had 2,000 actions for at most $1 | Calculated: 18,000 accounts fill the request log | 100 actions, and the former amount from $100 of collateral. A lower limit for all would break ordinary traders' bursts. |
| A request cost the same allowance whatever its lifetime | Calculated: 17,000 accounts of $100 fill the request log | Once a quarter of the log is in use, each second beyond 20 s costs an action. Skipping long lifetimes instead would make such floods free. |
| 128 one-lot levels made the premium 0, and orders without margin counted in it | $128 of equity hid any premium | Visit the orders and check their accounts, but only if the levels show a premium or over 128 orders. Longer scans share one budget per block; a budget per market would allow 400 times the work. |

## Cost

`exchange_benchmark`, 1 million accounts, 400 markets, 2 million resting orders, 250 ms blocks. Instructions are callgrind's
count inside `Exchange` over the 6 million actions of the flow. Both programs were linked with smaller address reservations,
which valgrind needs. Times are medians of five simultaneous pairs on a loaded 32-core machine; single runs differ by up to
60%, so the instruction counts are the evidence, and they leave out cache misses.

| Actions per block; per request | Instructions before | After | Change | ns before | After |
|---|---|---|---|---|---|
| 5,000; 1 | 3,481 | 3,757 | +7.9% | 1,170 | 1,253 |
| 100,000; 1 | | | | 1,190 | 1,221 |
| 100,000; 10 | 2,873 | 3,060 | +6.5% | 687 | 786 |

The state's size and the hashed pages per action are unchanged. Ranking counterparties on demand removed an index update
from most fills; its gain was not measured by itself.

## Cost per action against release 0.1.0

`execution_benchmark` on one thread, five alternating runs on an idle machine. The table gives the executor's median CPU time in ns.

| Actions per block; per request | Release 0.1.0 | 07a610d | Change | Change in an earlier comparison |
|---|---|---|---|---|
| 500; 1 | 1,786 | 2,480 | +39% | +9% |
| 5,000; 1 | 1,318 | 1,604 | +22% | +5% |
| 5,000; 10 | 976 | 1,026 | +5% | +12% |

The budget is 15%. The increase is largest in small blocks, which suggests a cost per block. The premium's margin checks were added
between the two comparisons and are the first suspect; no profile confirms that.
