# The latency tail near capacity

Status: partly superseded by [admission-window](admission-window.md), [lagging-nodes](lagging-nodes.md) and [block-order](block-order.md).

A slow validator no longer refuses orders as `syncing`, the admission window has other limits, and a block again waits for all its
checks.

All runs: 100 validators on 34 eight-vCPU machines, 3 ms round trips, 250 ms blocks, 2 million resting orders, 8 to 10 s each.

## Problem

At 200,000 orders/s with one order per signature, the machines were 70% busy and the executor 45%, yet p99 was 1.1 to 1.4 s. I had
treated capacity as a matter of processor time per order. The reports showed three other causes.

## Empty first blocks

Every such run had a commit gap of about 510 ms without a view change. The blocks that no client saw were, in 7 of 8 cases, the first
of a term. Under load a new leader's schedule was over 20 ms ahead of the others', so it proposed before any availability hint
had come, and a whole interval's orders waited for the next block. That is 3% of an 8 s run. Hints now start 60 ms before the proposal
and become more frequent towards it.

## Execution waited for the last check

A block started only when all its batches were checked. With shared checks the last claims come about 100 ms after the proposal,
which used a fifth of the two intervals of slack. The executor was changed to run the batches that were ready.

These two changes were measured together, and with part of the [executor's speed-up](executor-speed.md); one run each. The empty
blocks show the first change's own effect, and the execution delay that of the other two.

| | Before | After |
|---|---|---|
| 260,000/s, one per signature: empty first blocks | 6 | 1 |
| Mean time from a block's arrival to its header | 332 ms | 248 ms |
| p50 | 909 ms | 759 ms |
| 650,000/s, 10 per signature: the same time | 444 ms | 300 ms |
| p50 | 1,028 ms | 727 ms |

## The slowest machine kept its clients

The chain now kept 4 blocks/s, but one or two machines that lost processor time to other tenants executed up to 4 s late. They accepted orders
until three blocks had been 1 s late, and then refused them as `overloaded`, which tells a client that the whole network is full.
After this change, a validator that finished a block 150 ms after a quorum had committed it answered `syncing`, and clients went elsewhere.

Three alternating runs on fresh chains, with this change alone:

| | Before | After |
|---|---|---|
| 240,000/s, one per signature: refused | 2.7%, 2.2%, 3.1% | 0, 0.05%, 0.02% |
| p99 of the committed orders, ms | 1,844, 1,802, 1,844 | 954, 1,171, 1,194 |
| 600,000/s, 10 per signature: refused | 5.4%, 5.8%, 8.0% | 0.004%, 0.02%, 0.14% |
| p99 of the committed orders, ms | 1,474, 1,485, 1,557 | 1,053, 1,022, 996 |

The cost fell on a client that knew one validator only: it was refused where it would have been answered late.

## No gain

| Change, one run each at 260,000/s | p50 | p99 of the committed | Refused |
|---|---|---|---|
| Defaults | 750 ms | 1,757 ms | 1.5% |
| Checkers at `SCHED_IDLE` | 759 ms | 1,464 ms | 1.0% |
| Also `seal_margin_ms = 35` | 759 ms | 1,703 ms | 1.2% |

At 650,000/s with 10 per signature, `SCHED_IDLE` refused 4.4% against 1.6%. It stays off outside a localnet.

The wait for validity claims now grows with the local check delay, to stop the fallback spiral in
[shared-signature-checks.md](shared-signature-checks.md). At 320,000/s offered, 4% of the deferred batches were still checked locally. Its own gain was not measured.

## Overload of a slow network

The admission window had a fixed minimum of 6 MiB. Where checks are slow, that is more work than a request's lifetime, so admitted requests expired in the
queue and blocks outlasted the view timeout. The minimum became at most 3 s of work, and the estimate's prior weighed a quarter as much.

25 validators on 8 cores with libsodium, which can check about 3,000 orders/s; one run of 35 to 40 s each:

| Offered | Fixed minimum | 3 s of work |
|---|---|---|
| 8,000/s | 1,790/s, p50 11.7 s; 64,000 expired or unanswered | 2,550/s, p50 4.9 s; 3,000 expired |
| 20,000/s | 190/s; nothing committed after the first 8 s | 870/s; about 1,700/s in the last 8 s |

A sudden overload of six times the capacity still fills the window before the first block is measured, and that backlog takes about
25 s to clear. A window that starts small and grows would avoid it, at the cost of refusals when the daily load starts at once.
