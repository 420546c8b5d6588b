# Pairs that open just before a price gap

Status: partly superseded by [oracle-disputes](oracle-disputes.md), which stops pairs that open after the first report. The limit remains for earlier pairs.

## Problem

Two colluding accounts see the first oracle report of a gap, and trade with each other. The losing side cannot lose more than its
collateral. Deleveraging takes the newest position, which normally makes the winning side pay for that. A review found the exception:
an older long is liquidated first and closes the winning side, so an older short pays instead.

## Measurements

These ran on a local network. The price falls from $1,000 to $800, each position is $100,000, and the fund covers the older long.

| Strategy | Capital | Gain | The older short's gain, of $20,000 |
|---|---|---|---|
| 1. A pair | $20,200 | $9,860 | $10,090 |
| 2. The same, and its short rests a reduce-only bid at $800 | $20,200 | $9,852 | $10,090 |
| 3. As 2, with $13,000 for its long, which then lasts one step longer | $23,100 | $6,952 | $12,990 |
| 4. No pair: one account sells to a maker's bid | $10,100 | $19,960 | $20,000 |

## Options

None was built, because a row above defeats it or it moves the loss to other honest accounts.

| Option | Why it fails |
|---|---|
| Deleverage old positions against old ones, or pay a new winner less when it is deleveraged | In row 2 the winner is never deleveraged. It closes on the book |
| Visit the newest accounts first in a pass | In row 3 the two longs fail in different passes |
| Let the fund pay for new positions | Every pair then gains, even without an older long |
| Take the deficit from all recent winners, closed or not | This does end the gain. But a quoting maker's position is always recent, and gains would be provisional, with withdrawals waiting. Those were the faults of [version 2](stepped-marks.md) |

## Decision

The rules stay, and [the specification](../docs/exchange-rules.md#limits-of-the-design) states the limit. Nothing tells the winning side
from an honest trader who sold to a stranger, so the gain is inherent as long as a fill on the book is final.

At the oracle prices the two sides' results cancel, except for the losing side's deficit. A pair therefore gains at most the gap minus
one margin, on two margins of capital. One account with the same foresight gains the whole gap on one margin: four times the return in
row 4. The pair adds something only where the book has no stale bids left. It then needs a gap beyond the initial margin, and gains only
on as many lots as others take from its winning side before its losing side fails. `max_open_interest` bounds that.
