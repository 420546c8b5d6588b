# A first price, or a removed key's, lacked an honest majority

Status: current.

## Problem

In the independent, model-run core test, a faulty oracle reported $1,100 for a new market, and the first honest one $1,000. The market opened at $1,050. A reading of the rules also
showed that a price stayed valid for up to 120 s after the removal of the keys that had set it.

## Cause

A first price was the mean of two bounds, and in a bare majority either can be the faulty report. A price's validity was recomputed only from a majority of current reports.

## Fix

In rules version 6, a first price needs the reports of all oracles, or bounds within a tenth of the tolerance. Waiting for all would let one silent oracle prevent a listing, and no rule can tell which of
two reports is honest. So a faulty oracle can still move a first price by 0.25%, instead of 5%. A removal of keys ends each price's validity, and the remaining reports renew it in the same block.

## Tests and cost

`ConfigChangeTest.FirstPriceNeedsCloseReportsOrThoseOfAllOracles` and `PriceThatOnlyRemovedOraclesSupportIsStaleAtOnce`.

While an oracle is silent, a new market waits until the others are within 0.5%. Replacing a majority of the keys at once makes every market stale until the new ones report.
