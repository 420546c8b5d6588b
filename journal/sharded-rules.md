# Rules sharded by account and market

Status: current.

## Problem

The rules run on one thread, against targets of 1,000,000 and 2,000,000 orders/s. Commit 664b5df shards them in the real executor, with the results of the
sequential rules. **That is no faster than the [pipeline](parallel-execution.md) that it replaces, and takes more CPU time,** so the next commit removes it.

## Design

Accounts and markets each have 8 shards, by id modulo 8. Each shard has its own slots, free lists and tree nodes. A window of up to 8,192 actions
of one phase runs four fork-join stages: plan by account, match by market, settle by account, and encode by request. Ids are assigned between
matching and settlement, in the order of the block, so they stay gapless.

An account's free equity at the start of the window bounds its margin checks: new orders may use one half, and the fills of each market shard a sixteenth.
If a bound fails, or a request is not a plain order or cancel, the window is truncated there. The books revert their later changes, the request
executes sequentially, and a new window follows. Windows and threads therefore affect no result, and the order of a block is unchanged.

Moving the rest of one market to a sequential stage was rejected: an account's cancel in that market could then follow its reuse of the id in another.

One rule changed. Recorded cancels are backed by equity instead of collateral, because a fill can realize any unrealized loss.

## Results

`execution_benchmark` with moving prices, 1 million accounts and 2 million resting orders, at 200,000 actions per second of block time (21,000 in
blocks of 250). An otherwise idle 32-vCPU AMD EPYC virtual machine without AVX-512 ran five to seven cases at a time. Each cell is the median of three runs,
in ns per action: elapsed, then the CPU time of all threads. Runs of one case differed by up to 24%. Headers were equal for all thread counts.

| Actions per block, per request | Pipeline, 1 thread | Pipeline, 4 | Sharded layout, 1 | Sharded, 4 | 4, polling | 6, polling | Sequential share |
|---|---|---|---|---|---|---|---|
| 50,000, 1 | 1574 | 990; 1791 | 1736 | 1183; 2394 | 1193; 2596 | 1130; 2885 | 0 |
| 50,000, 10 | 1020 | 719; 1234 | 1292 | 821; 1772 | 670; 1951 | 666; 2403 | 0.03% |
| The same, one market at 80% | 894 | 628; 1107 | 1147 | 883; 1525 | 875; 1901 | 916; 2314 | 0.04% |
| 5,000, 1 | 1811 | 1271; 2220 | 2064 | 1445; 2749 | 1713; 3365 | 1748; 4099 | 0 |
| 5,000, 10 | 1217 | 958; 1573 | 1501 | 1065; 1997 | 1089; 2277 | 1182; 2780 | 1.7% |
| 250, 1 | 2262 | | 2496 | | | | All |
| 250, 10 | 1582 | | 1979 | | | | All |

One thread, and any block under 4,096 actions, uses the sequential rules. The sharded layout slows those by 10 to 28%, which was not profiled.
With polling, workers spun for up to 500 µs between stages. It helped in one row and was removed.

Truncations were forced at random, at ten per request on 4 polling threads:

| Requests that truncate | Elapsed; CPU | Sequential share |
|---|---|---|
| 0.1% | 709; 2028 | 0.1% |
| 1% | 875; 2805 | 1.3% |
| 10% | 1438; 1626 | 98% |

The workload's flow has no replacements, reduce-only orders or accounts near their margin. Real flows do, and each one truncates a window.

## Where the time goes

Timers around each task, on another machine of the same type, in blocks of 50,000 at ten per request, without polling. Medians of three runs, in ns per action:

| Stage | CPU, 1 thread | CPU, 4 threads | Elapsed, 4 threads | Computed: those tasks on 4 threads with no delay |
|---|---|---|---|---|
| Order the block | 12 | 15 | 9 | 4 |
| Plan | 231 | 291 | 137 | 85 |
| Match | 408 | 516 | 226 | 148 |
| Settle and index | 497 | 611 | 234 | 160 |
| Encode | 134 | 160 | 78 | 44 |
| Outside the tasks | 86 | 81 | 81 | 81 |
| Total | 1368 | 1674 | 765 | 522 |

The serial part is small. Tasks take a quarter more CPU time on several cores, and a third of the elapsed time is lost in starting and joining them.
On that machine, six threads took 737 ns, and 603 with one window per phase. One action per request took 928 on four threads. The pipeline did not run there.

The wrong guess was that the fallback share would decide the result. It is negligible on this workload.

## Verification

The reference model agrees with sharded windows on 1 to 8 threads, including 300 seeds of a flow that reaches every truncation reason. Half of the solvency
seeds use them. The exchange, execution, state and migration tests pass. ThreadSanitizer passed one parallel test on 4 threads and three differential seeds; all
eight exceeded a timeout of 240 s on a loaded machine.

## Not done

- A shard holds at most 16 million positions, because the hashed address range is 32 GiB. Beyond that the node aborts. The position limit must apply per shard.
- A store reserves 238 GiB of address space instead of 110.
- `ShardPlanner`, `ShardMatcher` and `ShardSettler` share the arithmetic and most checks with the sequential rules, but repeat their control flow.
- Replacements, cancels by order id, and fill-or-kill and reduce-only orders are not sharded. A fill more than five times its fees from the mark price truncates a window.
- No planted bug tests the bounds. The process tests, clang-tidy and a cluster have not run.

## Is it worth finishing

Not for 2,000,000/s on 8 vCPUs. Even with no delay between stages, the estimate is 520 ns on four threads and 400 on six, before signatures and hashing take
their cores. The next experiment is persistent workers that own their shards and overlap the stages of consecutive windows. Continue only if that measures
below 500 ns on four threads and the sequential rules regain their speed.
