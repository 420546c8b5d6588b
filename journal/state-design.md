# The state store and the state hash

Status: partly superseded by [executor-speed](executor-speed.md) and [parallel-execution](parallel-execution.md).

The store and the hash are as described. The diagnosis that memory stalls limit the executor was later corrected, and the work under
"Not done" now runs on other threads.

## Problem

One structure has to give three or four shadow states with cheap promotion and discard, a hash of the whole state at every
height, snapshots whose chunks can be verified one by one, and lock-free reads from other threads. The budget is about 1 µs
per action and 600 MiB per validator, with 1 million accounts and 2 million resting orders.

Earlier prototypes with a synthetic order book suggested that versioned entries under a Merkle log would be 2.5 times faster
than copy-on-write pages under a Merkle tree. Pages were built first, because they make snapshots simple, and the
comparison was then repeated on the writes of the real exchange.

## Roofline

Measured on the development machine (Zen 5, a virtual machine shared with other work), in a 400 MB array:

| Access | Huge pages | Small pages |
|---|---|---|
| Dependent miss | 312 ns | 517 ns |
| Prefetched random cache line | 8 ns | 24 ns |
| Prefetched copy of a random 256 B page to a random page | 44 ns | 74 ns |

A dependent load in a 6 MB array took 181 ns, so the shared third-level cache is worth little: whatever misses the 1 MiB
second-level cache is slow. The cost of a design is its number of cache lines, provided that they are prefetched. By estimate an action
touches 40 to 60 cold lines (0.3 to 0.5 µs) and needs about 0.4 µs of instructions, so the floor for this exchange is near 0.8 µs.

## Pages or a Merkle log, and the page size

Commit 1f26c0c has the prototypes (`bench/state_design`), and 10a860f removes them. They replay every write of the exchange
under the benchmark workload, at one action per request, with three shadow layers and perfect look-ahead prefetching. The figures
are from the exchange of a833718. Each is the median and range of three interleaved runs on the shared machine, in ns per action.

Hashed tables. "Write" runs on the executor and "hash" on the hasher:

| Design | 5,000 per block: write | hash | 100,000: write | hash | 250,000: write | hash |
|---|---|---|---|---|---|---|
| Pages of 64 B | 123 (96-138) | 338 (288-343) | 78 (78-99) | 167 (165-191) | 93 (92-133) | 165 (137-177) |
| Pages of 128 B | 112 (101-137) | 283 (259-331) | 94 (83-100) | 146 (142-154) | 91 (78-91) | 114 (110-118) |
| **Pages of 256 B** | 93 (81-99) | 246 (231-248) | 89 (82-93) | 135 (128-135) | 76 (76-125) | 95 (94-127) |
| Pages of 512 B | 142 (126-149) | 294 (267-330) | 94 (90-105) | 132 (130-135) | 97 (88-129) | 100 (98-108) |
| Pages of 4 KiB | 293 (272-394) | 715 (713-779) | 191 (179-217) | 302 (295-311) | 116 (114-121) | 151 (150-152) |
| Merkle log of 64 B entries, never compacted | 95 (87-99) | 96 (93-102) | 102 (102-106) | 80 (76-83) | 87 (82-108) | 64 (63-71) |
| Merkle log, moving one old entry per update | 109 (85-148) | 157 (149-217) | 102 (100-112) | 153 (146-156) | 87 (80-90) | 115 (110-167) |

| Design | State with handles and links, at 100,000 per block | One shadow layer |
|---|---|---|
| Pages of 256 B | 240 MiB | 14.6 MiB |
| Pages of 4 KiB | 225 MiB | 92.1 MiB |
| 64 B entries, without the log's own keys, positions and tree | 298 MiB | 6.5 MiB |

**Choice: 256 B pages.** The log's predicted 2.5x appears only in the hashing of small blocks without compaction, which no real
log can omit. With compaction it saves 90 ns on the hasher at the daily load and loses 20 ns at capacity, and it saves nothing
on the executor, which is the bottleneck. It would also make compaction a consensus rule and put dead entries into snapshots. Two
things closed the gap: 16-lane SHA-256 made a page's hash cheap, and the exchange keeps its links and indexes out of the hash, so an
action dirties 0.5 to 0.9 hashed pages.

## Derived tables: in place, with an undo log

At first derived tables were copy-on-write pages too, only not hashed. Counting dirty pages showed that they were three quarters
of all copies (3.0 of 3.9 per action at 5,000 per block), mostly to change 4 to 12 bytes. Smaller pages did not help in
the replay (246 ns for 64 B against 149 ns for 256 B), because the handle table grows fourfold and misses as often as the data.

A throwaway patch without readers or discard then timed updates in place. Executor ns per action, one action per request, median
and range of six runs on an otherwise idle 32-core virtual machine with all variants running at once:

| Variant | 5,000 per block | 100,000 per block |
|---|---|---|
| Copy-on-write | 2550 (2390-2891) | 2771 (2487-3226) |
| Derived in place, saving 256 B pages | 2272 (1934-2647) | 2220 (1922-2660) |
| The same with non-temporal stores | 2240 (1903-2418) | 1963 (1824-2714) |
| Derived in place, saving 64 B lines | 2137 (1806-2446) | 2239 (2008-2543) |
| All tables in place, saving pages, with no hashing | 2217 (1772-2376) | 2171 (1625-2326) |
| Derived in place with no undo at all (a bound) | 1761 (1611-2037) | 1766 (1469-2318) |

Non-temporal stores would need a store fence before each link is published, so they were not pursued. Hashed tables stay
copy-on-write: they gain little, and the hasher and snapshots rely on sealed pages never changing. The final form (7eabad0) puts
the link inside the saved unit, so that a small write touches one cache line. Against its parent, nine runs each on an idle Zen 3
virtual machine:

| Actions per block, per request | Before | After |
|---|---|---|
| 100,000, 10 | 1677 (1566-1829) | 1229 (1019-1327) |
| 5,000, 1 | 2619 (2356-3335) | 2042 (1720-2559) |
| 100,000, 1 | 2308 (2054-2656) | 2328 (1512-2497) |

The last row was bimodal (three runs near 1,540 and six near 2,400), and the cause was not established. A profile of that case
showed page faults in new replay-filter indexes, which are now recycled. [exchange-data-structures.md](exchange-data-structures.md)
measured 23% for the same change. The price: this departs from "nothing is undone in place" for indexes, a view's reads are
copies under a sequence lock that ThreadSanitizer cannot check, a view retains all later undo logs, and the links cost 24 MiB
(19 of which a smaller tree node won back). The authoritative, hashed state is still never modified in place.

## The tree

- One tree is updated in place, and a discarded layer's pages are hashed again with the next layer. Versioning the inner
  nodes as pages would cost a copy for each in every block, to speed up forks, which are rare.
- A zero node has the digest zero, so untouched memory is already a valid tree and a store starts in under 1 ms.
- A snapshot needs only the digests of the chunks, which the hasher copies out with each block (36 bytes per MiB of state).
- Dropping zero bytes shrinks a snapshot from about 200 MiB to 95 MiB, at 0.3 s for the whole state.

## The replay filter

Its ids are appended to pages by expiry bucket, so ten requests dirty one page. A hashed set would dirty one page per request. The
index over the log is outside the store: a hit is confirmed in the log, so a reader of an older state needs no older index.

## Each change's own gain

`execution_benchmark`, 100,000 actions per block, one per request. The variants ran at the same time pinned to one core, on three
cores, which gives stable ratios on a shared machine but inflated times. Executor ns per action:

| Variant | Core 1 | Core 2 | Core 3 | Cost of removing it |
|---|---|---|---|---|
| Everything on | 2026 | 2223 | 1649 | |
| Without huge pages | 2619 | 2903 | 2059 | 25 to 31% |
| Without prefetching the filter's slots | 2145 | 2474 | 1842 | 6 to 12% |
| Without presizing and recycling the filter's indexes | 2118 | 2375 | 1766 | 5 to 7% |
| Page versions reused in order of release, not of address | 2051 | 2320 | 1737 | 1 to 5% |

| Later change | Before | After | Gain |
|---|---|---|---|
| Execution reuses the account id that the prefetch stage found | 1443, 1480, 1746 | 1370, 1388, 1674 | 4 to 6% |

## What failed

- A prefetch hint for the second-level cache instead of the first: 9 to 24% slower.
- Compiling the exchange as one translation unit, with or without `-O3`: no gain. The time is memory stalls, not calls.
- 2% of the samples were on a bit-field store that read cold memory in the undo log. Removing the read gained nothing: the stall
  moved to the next access.
- The first garbage collector freed each discarded layer as soon as its own hashing job ended. A job of a discarded child can still
  read its discarded parent's pages, which a random-history test caught as a wrong state hash. Discarded layers are now freed in order.
- Variants that run at the same time on different cores of the shared machine differ by up to 1.6x for no reason in the code. The first
  comparison of the allocators had the wrong sign.

## Not done

Decoding, the replay filter and receipt encoding are about 13% of the executor's time, and could move to other threads at no saving in
total CPU time. The rest is the exchange's indexes, of which the largest, by client order id, is about 16%. Matching runs on one thread.

## Details at release 0.5.0

### The store

All state is in sparse tables of fixed-size records (`src/exchange/state/table.h`), of two kinds.

| | Hashed tables | Derived tables |
|---|---|---|
| Content | Accounts, orders, positions, sequence numbers, the request log | Indexes over them: price levels, queues, lookups by id and key |
| In the state hash and snapshots | Yes | No: rebuilt after a restore |
| Storage | An array of 256-byte pages | An array of units of 1 to 5 cache lines |

Both are updated in place. A shadow layer's first write to a cache line or unit appends its old content to an undo log. A discard copies that
back, and a promoted layer's log is freed once no view needs it. Every step takes time proportional to the layer's changes, whatever the size of the state.

The gateway and execution's snapshot reader read a view of a committed layer, without a lock and without delaying the executor.
Storage and sync never hold a view: they ask for a pin, and receive copies of its chunks as messages.
A reader, like the hasher, copies the newest content and undoes the later layers. A query's view retains the undo logs of all
later layers, so it is held for about a second at most. A snapshot or a proof in several parts instead gets a copy of each hashed page that
changes, however long it lives.
