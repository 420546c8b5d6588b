# Two losses that no trading rule prevents

Status: current. Both stay open, with expected failures in `tests/process/test_exchange_limits.py`.

The independent, model-run exchange test showed both. None of the options below was built.

## A trade key passes 99% of an account to an accomplice

| Option | Why it fails |
|---|---|
| A narrower band for trade keys | At 1% and 10x leverage a round trip moves 20%, so 21 of them in one request move 99%. Any band above the fees of 0.05% pays the accomplice, and one below them forbids crossing a spread |
| A daily limit on a key's loss against the oracle price | An honest taker has the same fills: 25 round trips at 10x and 0.02% from the oracle price lose 10%. It would be stopped with a position open. The chain cannot tell an accomplice from a stranger |
| A limit that the owner chooses | This would work, but it is a new action, and protects no existing key |

Even at the oracle price, a key can hold a position at 10x against its accomplice until the price moves. The remedy is a separate account for each key.

## A pair that foresees a gap gains $9,860

The losing side is an account that goes bankrupt, and the winning side an account that sold before a fall. Replace either by a stranger, and the
blocks are the same. A rule that takes the gain from the pair therefore takes it from every recent winner, after its fill was final.
[pairs-before-a-gap](pairs-before-a-gap.md) has the orders of deleveraging that were compared.
