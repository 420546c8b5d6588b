# Two losses that no trading rule prevents

Status: [the loss budget](../trade-key-loss-budget.md) supersedes the first part, because the owner key can always close. The second is an [inherent limit](../../docs/guarantees.md#inherent-limits).

The independent, model-run exchange test showed both. The commit "exchange: prototype limits on a trade key's losses and on recent winners" has the four rules below and their
measurement. The next commit removes them.

## A trade key passes 99% of an account to an accomplice

An account of $100,000 makes 250 round trips at 10x leverage. It opens at the mark price and closes at a distance from it. The last column is an honest use: one close of
an 8x position in a thin book. The prototypes limit only takers, so a complete rule would have to reject at least as much.

| Rule | Accomplice's gain at 9% | At 1% | At 0.24% | An honest close at 1.5% |
|---|---|---|---|---|
| None | $98,946 | $90,781 | $68,756 | Fills |
| A band of 1% | None | $90,781 | $68,756 | Fails |
| Losses against the mark price total at most 10% of the equity | None | $9,615 | $8,221 | Fails |
| The same for fills beyond 0.25% only | None | $9,615 | $68,756 | Fails |

Only the limit on all losses works, and it leaves an honest program with a position that it cannot close. No rule can avoid that. An honest key can send each order of the theft, and a stranger can
be its counterparty. The blocks are then equal, so a rule stops both or neither. A limit that the owner chooses would be a new action, and would protect no existing key.

Even at the oracle price, a key can hold a position at 10x against its accomplice until the price moves. The remedy is a separate account for each key.

## A pair that foresees a gap gains $9,860

Margin already counts the lag behind the oracle price, which does not help before any oracle knows of the gap. The prototype deleveraged a recently increased position at the mark price instead of the oracle price.
The pair then lost $2,825. But with one reduce-only bid at the new price, which closes its winning side on the book, it gained $9,852 again. And any honest recent short got $7,275 of its $19,960.

No other rule can work while fills are final. The losing side is an account that goes bankrupt, and the winning side an account that sold before a fall. Replace either by a stranger, and the
blocks are the same. A rule that takes the gain from the pair therefore takes it from every recent winner, after its fill was final.
[pairs-before-a-gap](../pairs-before-a-gap.md) has the orders of deleveraging that were compared.
