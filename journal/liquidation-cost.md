# The cost of a crash's blocks

Status: current.

## Problem

`execution_benchmark --benchmark_filter=daily` took 5.5 ms at p99 to execute and hash a block of 10 ms in the 30 s after a 20% crash
with 100,000 liquidations. The target is 4 ms.

## Method

The machine was shared, with a load of 90 to 190 on 32 Zen 5 cores, and one binary's runs differed by up to 60%. The workload is
deterministic, so each block's least time over several runs was used. That series, and not the profile of the liquidating blocks, showed
the first wrong guess: the slowest blocks had no liquidation at all.

## Changes

| Finding | Change | Its own gain |
|---|---|---|
| Half of stage 5 was prefetching. A liquidation has 1.5 fills, so no cache misses overlapped | Prefetch for up to 128 accounts of the pass together | Stage 5 fell from 3.4 to 2.5 times the hashing of the same blocks, under `perf` |
| Makers' valuations were invalid, and their positions were read one miss at a time | Prefetch those positions with the fills | From 2.5 to 2.0. Without `perf`, both changes together took about 17% off those blocks' execution |
| Two passes revalued every position, in ten blocks of 10 to 14 ms. A step counted twice in the drift, as a move of the mark price and of the lag, and all valuations expired at a drift of 1/4 | Count the larger move of the two prices. Bound the error by d + d² up to a drift of 1, instead of 5/4 d | Those blocks take about 1 ms. Two blocks of the first pass still take 6.5 ms, for the leveraged accounts |

Three runs of each binary, side by side, gave a p99 of 7.1, 8.7 and 7.5 ms before, and 6.9, 6.5 and 5.7 ms after. The least times of each
block gave 6.8 and 5.2 ms. Faster hashing, which landed meanwhile, is a small part of that. [performance.md](../docs/performance.md) has
the figures of an idle machine.

## The budget

It stays at 131,072 events a second. The crash pauses its markets for 2.7 s, of which 2 s are its 254,000 events. The remaining profile is
flat: a fill copies and hashes the pages of two accounts, two portfolios, two positions and an order. Twice the budget would save
1.3 s, and take about 6 ms of each block.
