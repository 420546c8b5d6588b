# The processor time of an order, a fourth time

Status: current.

## Problem

Four validators commit about 600,000 orders/s with sessions, against 710,000 to 920,000 for release 0.4.0 on its plain flow, and the executor's thread is the limit. On 100 saturated validators
the executor takes 0.31 cores and the hasher 0.15 of 1.6. Results, state hashes and formats had to stay the same.

## Method

The machine had 32 vCPUs (Zen 5), no hardware counters and a load average of 25 to 65; its stolen time was not recorded. One binary took 840 to 1,520 ns for the same action. So each variant replayed the same recorded blocks of
`execution_benchmark`'s flow in its own process, and the processes took turns on one core after every block or two. Identical variants differed by up to 2%, and all ended with the same execution header. Compare only within a cell.

The flow has sessions, 1 million accounts, 2 million resting orders and no signature checks. Figures are ns per action.

| Case | Actions per block, per request | Per second |
|---|---|---|
| Capacity | 20,000, 10 | 667,000 |
| Cluster | 5,000, 1 | 100,000 |
| Daily | 160, 1 | 20,000 |

## Roofline

At capacity callgrind counts about 5,200 instructions and 30 mispredicted branches per action in the executor, 4,000 and 22 of them in the rules and their prefetches. An action prefetches an estimated 35 cache lines.

| A random line of 768 MiB in huge pages, in batches of | 64 | 512 | 2,048 | 4,096 |
|---|---|---|---|---|
| Its prefetch, in a loop that does nothing else | 5.3 | 4.0 | 4.6 | 5.4 |
| A dependent load of it afterwards | 4.1 | 9.0 | 13.8 | 22.4 |

At an assumed 4 GHz, three instructions a cycle and 20 cycles a misprediction, the rules need 330 + 110 + 35 × 4.3 = **about 590 ns** unless their instructions or records become fewer. They are four fifths of one thread, which took 810 to 870 ns when the machine was quietest.
The floor of 160 to 270 ns in [flat-rules](flat-rules.md) is that of simpler rules. A cache line takes 236 to 283 ns from one core to most others.

SHA-256, which the tree's public format fixes, is about half of the hasher's time. The rest is the first read of each page and its parent, and the versions of the nodes.

## Each change by itself

| Change | Capacity | Cluster | Daily |
|---|---|---|---|
| `prefetchw` for hashed records and their undo log, with the hasher on another core | 1,090, 1,068 on four threads; 1,178, 1,199 on one | | |
| A page's saved lines are beside its link, not in its newest undo entry | 841, 838 | 1,806, 1,814 | |
| The hasher copies a page in vectors: its own time | 257, 254 | 594, 591 | |
| No copy of the market record; events are built in place; empty indexes are not searched | 824, 830 | 1,811, 1,822 | |
| Prefetches for new sessions, new positions and the price band | 830, 807 | 1,822, 1,761 | |
| Frequent events are encoded inline | 991, 963 | | |
| A book side whose best levels have not changed is not copied | | | 6,268, 6,121 |
| The orders of a funding sample are prefetched | | | 6,121, 6,013 |
| **The headers of derived tables are packed, and the other tables staggered** | 895, 851 | 1,879, 1,821 | |
| The padding block of a tree node has a precomputed schedule: the hasher's time | 372, 360 | | 1,760, 1,739 |

Each cell is one pair. The first four rows are within the noise. They stayed because each removes a stall that the profile showed. The second to the fifth together gave 841, 807.

The largest gain was invisible in the profile. Every table began at a huge page, so the headers of all pools and indexes competed for one set of the first-level cache, and each had its own page. The samples were spread over all their users.

| All changes, before and after | Executor | Hasher |
|---|---|---|
| Capacity | 1,064, 945; 1,192, 1,050; 1,030, 935 | 286, 275; 312, 301; 287, 275 |
| Cluster | 1,912, 1,761; 1,963, 1,851; 1,616, 1,501 | 611, 591; 625, 609; 566, 549 |
| Daily | 4,174, 3,782 | 1,771, 1,739 |
| Capacity on four threads, with the hasher on another core | 1,224, 1,057 | 374, 360 |
| Not tuned on: capacity with 80% in one market | 808, 739 | 253, 243 |
| Not tuned on: daily, under rules version 5 | 3,597, 3,245 | 1,639, 1,653 |

## Four validators

`furrow bench --validators 4 --resting-orders 2000000 --rate 1200000 --orders-per-request 10 --burst-factor 1` ran alternately on an otherwise idle machine with 32 vCPUs. Release 0.4.0 sent its plain flow, and this build, which also has
the release's other changes, sent sessions. Every run exited with 0, no wrong answer and four equal state hashes. Each cell has the committed orders/s, and the seconds for which the vCPUs waited for the host.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.4.0 | 664,000; 36 | 374,000; 169 | 868,000; 3 |
| This build | 402,000; 112 | 720,000; 1 | 701,000; 2 |

The medians favour this build, but only through the host's load. **In the runs without it, 0.4.0 commits a fifth more, so the target is missed.** Release 0.5.0 committed 565,000 to 630,000 on another day.

## What failed

| Attempt | Result |
|---|---|
| A software pipeline: one prefetch stage of the next 20 actions between two actions | 1,498, 1,510. The rules took 10% less, and the prefetches 34% more |
| The same, with each stage's addresses queued and then prefetched in one loop | 1,410, 1,424; in the cluster case 3,196, 3,089 |
| That queue without the pipeline, in batches of 70 | 1,335, 1,303; 3,196, 3,174 in batches of 64. Not worth a queue in every table |
| Batches of 8, 24 and 56 instead of 128 | 8% slower, equal, and 1 to 2% slower |
| Profile-guided and link-time optimization together, trained on the measured flow | 871, 828. It bounds what inlining can gain, and needs a profile in the repository. The three libraries already have `-O3` |
| The hasher prefetches the next 16 or 32 nodes while it hashes | 940, 1,042 and 1,060; with the prefetches spread over its loops 1,083, 1,135 |
| Huge pages for the whole heap | 851, 832; 1,821, 1,745, for 15 MiB in a process with few threads. Not measured in a node |
| Huge pages for all small tables | 2,053, 1,953, for 125 MiB |
| The publisher is woken for 16 windows instead of 4 | 1,057, 1,092 |

The wrong guess behind the first three was that a prefetch is asynchronous. Its samples stay on the instruction, so it seems to hold retirement until its page walk ends, and walks overlap only inside one short loop.
Small batches make the later loads cheaper, and lose the same in that overlap.

## What stands in the way

No part is large. Removing one altogether, which breaks the node, gives these from 969 ns at capacity:

| Without | ns |
|---|---|
| The undo images of derived tables | 921 |
| The undo images of hashed tables | 938 |
| Each account's list of orders | 915 |
| The index of order ids | 961 |
| The positions' renewal lists | 977 |

The pipeline's threads take about a fifth of the work from the executor's thread, but save it only 3 to 9%, because their buffers cross between cores. A further large gain needs rules on several threads, which [failed before](sharded-rules.md), or rules that touch fewer records.

**Memory is unchanged:** a peak of 866 MiB at the daily load against 662 for release 0.4.0, in one run each. [Most of the difference](state-regressions.md#memory) is the hashed records, whose layout is public.

Not built: a state tree that is updated in place with an undo log. Copying, allocating and freeing node versions is a quarter of the hasher at the daily load, and an estimated half of that would go, but each proof would follow undo chains.
