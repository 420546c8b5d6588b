# Removing the new state's regressions

Status: current.

## Problem

Against release 0.4.0, the first builds of 0.5.0 took 52 s instead of 31 for a preload, 753 ms instead of 273 for a restore, and 1,100 MiB instead of 750 at the daily load.
The guesses for the preload were table growth, page faults and trade keys. All three were wrong.

## Method

The machine had 32 vCPUs (Zen 5) and a load average of 40 to 140; its stolen time was not recorded. Node figures are single runs of
`furrow bench --validators 4 --rate 20000 --resting-orders 2000000` on 12 shared cores, with sessions. For executor figures, two builds replayed the same recorded
blocks of `execution_benchmark` and alternated every 50,000 actions on one core, once for each row. That repeats within about 2%, and every pair ended with the same execution header. Compare only within a row.

## The preload

70% of the executor's samples were field arithmetic. The rule that a new account's key must be able to sign decompressed the key twice and added the points, which is three exponentiations.

| Change | Result |
|---|---|
| A Jacobi symbol decides whether the point exists, and five constants are the points of small order | 1.5 µs per key, from about 13. The executor's CPU time over a run of 25 s with its preload: 21.9 s, 9.7 s |
| Deposits prefetch their accounts and their positions in the list of keys | The executor's CPU time for a preload: 5.55 s, 4.63 s |

The preload then took 11.2 and 11.2 s against 0.4.0's 8.5 and 10.8. The rest is the key check, the hashed list that proves an account's absence, and the trade keys of the flow with sessions.

## The restore

The tasks' CPU times added up to 150 ms for each thread, but the phase lasted 800 ms. `MADV_COLLAPSE` waits for a worker on every core of the machine. The restore called it for each of 190 huge pages of the hashed tables,
although they were huge already. The derived tables started a thread for each huge page, and waited for it before they started the next.

One background thread now allocates ahead, collapses each huge page at most once, and is never waited for. A first layer lists no units for a discard, and an index of known size is populated at once.

| Eight threads on three cores, the median of five restores in ms, three times | Elapsed | CPU |
|---|---|---|
| Before | 918, 972, 758 | 1,773, 2,014, 1,790 |
| After, with the smaller indexes below | 728, 845, 651 | 1,640, 1,591, 1,589 |

Three cores bound those runs by CPU time. On 12 cores that others used too, the medians were 955, 936 and 937 ms before, and 692, 747 and 1,068 after. No run on idle cores has shown that 0.4.0's time is reached.
A collapse also holds the process's mmap lock. Without any, three more pairs gave 580, 498 and 886 against 433, 492 and 611, so an index's collapse now follows its layer; that change was within the noise of three cores.

What remains is the kernel zeroing 700 MiB (21%), SHA-256 (15%), sorting (9%) and the books' scans (6%). Hashing each chunk once, from the store, would save about 15% and was not built.

`run_small_validator/100` is not fixed. A third of it is the harness reading clocks, 17% hashing a tree whose tables are far apart, and 20% mapping, faulting and unmapping the tables. Only the simulator creates validators that often.

## Memory

| MiB after 120 s, from `/proc/PID/smaps` and a heap profile | Before | After | Change |
|---|---|---|---|
| Hash indexes of owner keys, levels, client order ids, order ids and positions | 142 | 106 | Nine entries in a bucket instead of seven, at a load of 3.5 instead of 2.5. The executor: 1,900 and 1,900 ns; 1,582 and 1,571 |
| Deposit ids | 22 | Under 3 | One entry is a bitmap of 32 consecutive ids. Random ids cost what they did |
| The order of the owner keys | 28 | 8 | The tree holds a secret sample of a quarter. A new account costs about 1 µs more before its prefetch |
| Undo images | 22 | Under 3 | Those of the preload's large blocks are returned to the kernel |
| Heap | 140 | 107 | Event buffers of 24 MiB stayed after the blocks of deposits |
| The whole process | 1,124 | 992 | |

The peak is 908 MiB after 15 s of load, against 688 for 0.4.0, and was 1,005 after 80 s in another run. The workload keeps opening positions, so a longer run exceeds 1 GiB.
The floor is the 430 MiB of hashed records, whose layout is public, and their tree of 58. Release 0.4.0 had about 260 and 35.

Not built: archived versions by cache line, because four handles for each page take what they save; and a tree without its lowest level, which would nearly triple the hashing.

## Processor time at the daily load

A validator takes 0.7 to 0.8 cores: the gateway 23%, the executor 15%, the network 16%, the background writer 9%, and the hasher, the batch checker, the mempool and the log writer 8% each. A run of under a minute says little,
because the compaction of the preload may or may not fall into it. In 10 s of each release, the executor had 1,288 samples against 1,055, the hasher 449 against 285, and the snapshot reader 145 against 38.

| Change | Result |
|---|---|
| A delta compares only the pages whose links are newer than its base | The snapshot reader's CPU time in 140 s: 3.4 s, 1.8 s |
| The proven copies of eight books are prefetched together | The executor, 5,000 actions each 250 ms: 2,505, 2,395 ns |
| The hasher prefetches one line of each page and parent of a group first | 200 actions a block: 1,439, 1,359 ns. 5,000: 695, 654 |
| Not kept: the same with whole pages | 1,296, 1,304; 725, 691 |
| Not kept: Zstandard level 1 for archives | 59% less compression time, which is 0.003 cores, for 1% more history |
| Not built: skipping the 57% of book sides whose best levels have not changed | An estimated 0.5% of the node, for a check in every order |

The regression is smaller but not gone: proofs need the book copies, and sessions add a hashed record to each request.

## The executor at capacity

On a quiet machine, four validators committed 779,000 orders/s of the plain flow and 639,000 with sessions, against 800,000 for 0.4.0, in one run each with ten orders per signature. On another host an earlier build had reached only 556,000 to 633,000 against 555,000 to 846,000.
The executor's thread was saturated in all. 8% of it was write faults on pages that had been read first, with their TLB shootdowns: the worker populated one page of each 2 MiB, which suffices only if that is a huge page.

It now populates the whole range, and the undo logs too. The archive reuses its array of handles, and only the hasher archives pages. Locally, faults fell from 6.3% of the executor's samples to 2.5% with the undo logs alone, in one profile each. The other three changes were not timed.

| Attempt, 5,000 actions each 10 ms | ns per action, before and after |
|---|---|
| Prefetch the sessions and trade keys of the requests that delay others, and the counters of new sessions | 1,389, 1,385 |
| The order links in units of one cache line instead of two, for 26 MiB more | 1,748, 1,712 |
| `prefetchw` for the hashed records, on three threads | 1,495, 1,417; in the other order 1,227, 1,387 |

None was kept. All changes together left the executor's time per action equal, at 1,844 and 1,876 ns, although subaccounts were added meanwhile.

**The target of 550 ns is missed.** One thread takes 1,400 to 1,900 ns with sessions and one action per request. With three threads and ten per request it takes 760 ns for the plain flow. The profile is flat: no function has over 7%, and a quarter is
prefetching. Within the rules, the samples are on loads of lines that were prefetched. A batch touches about 3,000 lines on as many pages, and the host seems to back huge pages with small ones, so these are probably TLB misses; the machine has no counters to confirm it.
The roofline in [flat-rules](flat-rules.md), 160 to 270 ns, is for 20 misses and 1,480 instructions. Reaching it needs fewer records for each action, which changes the rules' public state, or rules on several threads, which [failed before](sharded-rules.md).

## Disk writes

Over 60 s at 140 blocks a second, each order cost 279 bytes in the log and the results, 183 in the archive and the snapshots, and 33 in the history index. That is 855 GB a day, against a target of 350. Nothing was changed.
A request of a trade key in a session is by calculation about 40 bytes longer than 0.4.0's, and the state that snapshots repeat is larger. The floor of 550 GB and the rejected designs in [write-accounting](write-accounting.md) still hold.
