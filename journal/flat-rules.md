# Flat indexes for the rules

**Problem.** In a timer profile of the client flow (3,200 ns per action), B+ trees took about a fifth of the executor's time.
The two functions with unprefetched session and trade key lookups took about as much.

| Change | Share of the benchmark's samples, before and after, from one profile each |
|---|---|
| Sessions and trade keys are prefetched | `execute_request`: 5.3%, 1.4%. `prefetch_requests`, which also took over the order lookups: 0.8%, 2.8% |
| Replacements prefetch their new level | `append_order`: 0.76%, 0.34% |
| Hash indexes with one-line buckets; a ring for order ids; a list of each account's recent orders; a lazy session expiry queue | `Forest` searches: 6.5%, 3.2%. The new structures: 3.1% |

The changes were not timed one by one. The third row shows that the new indexes cost about what they saved. Likely causes are the undo copy
of each cache line, and overflow buckets. Their load was then lowered from 3 entries to 2.5, and overflow buckets are prefetched.

Elapsed ns per action on one thread, with 2 million resting orders and no signature checks. The runs alternated on a loaded machine.
6dce437e also contains the executor's stages and its fewer session lookups, so part of any gain is theirs.

| Actions per block, per request | 38330f4c | 6dce437e |
|---|---|---|
| 20,000, 1 | 2536, 2340, 2468 | 2250, 1820, 2391 |
| 250, 1 | 3989, 4210, 4017 | 3866, 3823, 3821 |
| 20,000, 10, with 80% in one market | 1202 | 1091 |
| 5,000, 10 | 1892 | 2003 |
| Daily load, p99 ms per block; in a crash | 1.9; 3.7 | 2.1; 7.0 |
| Restore, ms | 1345 | 1619 |

## Replacing the remaining trees

At 5,000 actions a block, the trees still took these shares of one executor thread: each account's sorted orders 9%, levels 10%, expiries 4%. The ring of order ids took 3.5%.
Single runs on the loaded machine varied from 1,700 to 3,600 ns. So each pair of builds replayed the same recorded blocks and alternated every 20 blocks on one core, which repeats
within 2%. Compare only within a row.

| Change | ns per action, before and after |
|---|---|
| Account lists and a timer wheel of one-line chunks; up to 49,152 unsorted orders for each account; a bitmap of resting order ids | 2,068, 1,786 |
| [An undo log instead of the replica](page-undo-log.md) | 1,781, 1,825 |
| The first prefetches of a batch in short loops, and two lines of each event instead of four | 1,849, 1,759 |
| Levels by hash, ordered by sparse bitmaps | 1,714, 1,640 |
| Prefetches for the revaluations of loss budgets, and for the headers of emptied lists | 1,915, 1,819 |
| Not kept: link-time optimization; also with more inlining and no frame pointer | 2,308, 2,347; 2,350 |
| Not kept: prefetch batches of 48 actions instead of 128 | 1,759, 1,869 |
| Not kept: batches of 256 | 2,186, 2,185 |

- **Account lists.** Makers cycle through up to 35,000 orders, so with a limit of 1,024 every one reached the two trees. A higher limit alone would make a cancel-all sort them all in one block, for
  every maker at once in a crash. A cancel-all therefore now removes by order id, which is the list's order. The costs are that a page of such a maker's orders reads its whole list, and that its
  first cancel-all in one market sorts it.
- **Levels.** The book is sparse: 824,000 levels fall into 337,000 runs of 12 prices and 38,000 of 256. Arrays of level slots by price would therefore save no cache miss, and only the bitmap is dense enough.
- **Restore.** The account lists and the books write the same link records. Under one mutex those four tasks took 570 ms for 2 million orders, against 260 for any other. They now write different members of
  units that the layer has already saved. Two alternating pairs on a loaded machine gave 1,313 and 1,136 ms before, and 1,224 and 986 after. Release 0.4.0 took 273 on a quiet one, when the build before this change took 753.
- **Why inlining gains nothing.** The samples are mostly on prefetch instructions and first loads. In a virtual machine a prefetch that misses the TLB seems to stall like a load: one that sat between unpredictable branches took 3% of the
  thread. The machine has no hardware counters to confirm this.

The roofline estimated for flat rules is 160 to 270 ns, for 20 cache misses. That prototype had no sessions, trade keys, loss budgets or undo links for readers. What remains is flat: prefetching 20% of one thread,
fills 15%, ordering the block 12%, receipts and the request log 10%, decoding 6%. Not tried: overlapping the prefetch stages of one batch with the rules of the previous one, which the batch sizes above put at about 4%.
