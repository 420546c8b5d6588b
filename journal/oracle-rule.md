# One clamp for the oracle price, and refunds for moves of a majority

## Problem

Rules version 4 accepted a median only if a majority was within 2% of it, with three fallbacks that kept an old price valid. Two faults remained:

- With honest reports 2 to 4% apart, one outlier kept a moving market stale.
- A dispute was refunded when the oracle price moved by half the maintenance margin. With honest reports 2.7 to 4% apart, a faulty oracle moved
  the median between them, earned its own refunds, and kept the market paused.

The publishers also guessed each line's time from when standard input was last empty, and dated a backlog of over 5 s as current.

## Decision

**Price.** It is clamped between the `majority`-th highest and lowest current reports, and is valid while a majority is within 5%. No fallback is left.
The cost: reports that all disagree now move the price to their median, in a stale market. That median is still within the honest range.

**Refunds.** A dispute is free if it ends with the price far from its start. A first version lacked that, and `FaultyOracleTest` found the attack at seed 81: a faulty
oracle confirms and retracts a real gap until the honest one has no credit left. Any other refund needs a majority of the *reports* to have moved, each by half the threshold from its own earlier value. A minority can move the median but
not an honest report, so the spread of the honest reports no longer matters.

**Publishers** require `time_ms` in each line. The chain now accepts a report with the same time as the stored one, so no publisher has to invent
ascending times. The publisher's session keeps such reports in order.

## Options that were rejected

They were compared with the cases of `DisputeTest` by reading, not by running.

| Option | Why not |
|---|---|
| A dispute lasts a fixed 5 s | One false report would pause a market for 5 s instead of 2.25. A real gap would stop pausing it while the other oracles are silent (`LastsWhileOtherOraclesAreSilent`). |
| A credit of 5.75 s that refills at 1/200 | 10.25 s of pause in 900 s, against the promised 1% |
| Refund only when the price is 5% from its value at the dispute's start | An oracle that leads confirmed moves of 3.5% loses its credit (`FrozenOracleDeniesNoRefundForAConfirmedMove`). No threshold on the price separates that from a faulty oracle between honest reports 4% apart. |
| End a dispute as soon as its report is not far | One oracle ends it by moving the median by 2% (`OneOracleThatMovesTheMedianTowardsTheReportDoesNotEndItsDispute`). |

So disputes still end on a majority's answer. A claim now opens its dispute when it is stored, which removed the separate rule for evaded reports, and an
oracle's state fits in 64 bytes. A dispute whose report is 2 to 5% from the price ends after 20 s, because a silent faulty oracle could otherwise keep it open.
