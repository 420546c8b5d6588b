# One oracle key wrote 800 GB a day to every disk

Status: current.

## Problem

The independent, model-run core test sent 3,000 rejected price updates of 15 KB with one of three oracle keys. All were committed, in 5 s. One key of a bridge with a threshold could do the same.

## Cause

The requests of the oracles and the bridge need no account, and so had no allowance, although one such key is not trusted alone.

## Fix

In rules version 6, each such key has a token bucket of 256 kB a second, with a burst of 8 s. Execution skips the excess. A gateway refuses a request as `rate_limited` from half of the bucket on: at the whole, four gateways admitted the same remainder, and the skipped requests stayed undecided until they expired. A bridge with one key is trusted, and has no limit.

Refusing only invalid updates would not help, because valid ones are as large. A limit at each gateway would allow 100 times as much on 100 validators.

## Tests and cost

`ConfigChangeTest.OneKeyOfTheOraclesOrOfAThresholdBridgeAddsBoundedHistory`.

A faulty key can still write 22 GB a day. An honest one can send about 75 reports of 400 markets, 1,700 single prices or 1,400 single deposits a second.
