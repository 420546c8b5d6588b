# Constant-time margin checks and bounded liquidation

Status: partly superseded by [solvent-exchange](solvent-exchange.md) and [stepped-marks](stepped-marks.md).

The cyclic scan and the match budget are gone, and there is a price band. The drift-bounded cache, the 128-bit balances and the lazy
cancel-all remain.

## Problem

Cross margin sums over all of an account's positions, up to 400, and every mark price change invalidates that sum for
every account. The same sum decides liquidation, for up to 1 million accounts. Both must be exact, cheap, and equal on a
validator that has just restored a snapshot and has no cache.

## Options

| Option | Verdict |
|---|---|
| Recompute the sum for each order | Up to 400 positions for each of the busiest account's 50,000 orders per second. Not built. |
| Cache it until the next price change | Built, as a variant of the next row: 2204, 2137, 1637 ns per action. |
| Cache it, and bound its error by the drift of prices since | Chosen: 2073, 2028, 1550 ns in the same rounds, 5 to 6% less. The gap should grow with the positions per account and with the oracle rate; this run has one update per second. |
| A heap of liquidation prices | A cross-margined account has no single liquidation price. Not built. |
| A queue ordered by the drift at which an account could become unsafe | The order of liquidations would depend on the cache, so the cache would have to be hashed and become a consensus rule. Not built. |

Settings as in [exchange-data-structures.md](exchange-data-structures.md), with the variants pinned to one core.

## Choice

The rule is a plain cyclic scan with exact arithmetic, which a reference model can state directly. The cache only
skips accounts that provably pass. Margins are integers per lot, so the bound needs no allowance for rounding.

The scan first read one drift limit per account, and took 5% of the profile at 5,000 actions per block. A second level
with the minimum of each 32 limits gained 4% there (2704 to 2600 ns, one round).

With 1 million accounts that all hold a position, a 20% drop liquidated 10,000 of them in 5 blocks. The slowest block
took 13, 18 and 19 ms of CPU in three runs on a shared machine, with no other flow.

Six bugs planted in the cache each failed the tests: a bound 4 times too small, exposure not updated by fills, funding
left out of the drift, and three missing invalidations of the scan's limits.

## Related decisions

- **No price band.** An order reserves its loss against the mark price instead. Two colluding accounts then cannot
  create bad debt by trading far from the mark, and real flows with far outliers are still accepted.
- **128-bit balances.** Checked 64-bit arithmetic would have to fail in the middle of a match, which breaks fill-or-kill.
  Limits on price, open interest and funding index make 128 bits sufficient, and the model checks that with 256.
- **Lazy cancel-all.** An account whose deadline has passed is unmatchable at once, while its orders are removed under a
  budget. That gives both "before any matching" and bounded work after an outage.
- **A match budget per block.** The first version bounded only each order, arguing that every fill removes an order that
  someone paid to place. But orders placed over minutes can be swept in one block, with gigabytes of events. After the
  budget each order still gets one match, so takers are never shut out.
