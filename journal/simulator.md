# The simulator

Status: partly superseded by [adversary](adversary.md) and [strict-simulator-checks](strict-simulator-checks.md).

The simulator's design remains. Its liveness checks, and the view timer that the findings below repaired, were replaced.

## Problem

The promises concern power loss, stale disks and lying validators at once. Real processes reach one such interleaving in
seconds and cannot replay it. The target was 100,000 seeds, 200 of them at 100 validators, in about 150 core-minutes.

## Decisions

**Blocking disk calls.** Storage calls `fsync` inside a component, and a power loss has to fall between two such calls.

| Option | Verdict |
|---|---|
| Run storage on fibers | Not built. A suspended fiber would hold the catalog's mutex and deadlock the single thread. |
| Delay the component, then apply all of its operations at once | Not built. An acknowledgement sent before the fsync in the same call would go unnoticed. |
| Give each operation a completion time, and each message the time of the caller's last operation | Chosen. A power loss drops the operations that have not completed. |

Operations complete in order across all callers. With one timeline per thread, a pruning that follows a snapshot in real order
could complete before it in simulated time.

**Durability by searching bytes.** The checker looks for the encoded block, batch or signature in the synced bytes of durably
named files. It needs no knowledge of the log format and does not believe storage's acknowledgements. The alternative, waiting
for a power loss to expose the bug, needs a coincidence; the search catches "vote before fsync" on the first seed.

**Rules are checked as well as outcomes.** A fork needs several faults in a precise order, so the checker also compares each
honest vote with the lock and commit rules. Even so, random seeds cannot be expected to catch a missing lock: a TC carries its
signers' highest QC, which implies the lock unless a disk was lost. Those rules have scripted tests, with one real validator
among peers whose keys the test holds.

**Speed.** Signatures are a keyed hash, a broadcast is decoded once, and seeds run in processes, so that a failed assertion
ends one seed. The first version took about 65 ms of CPU per seed, within the budget, and was not optimized further.

## What it found

No seed has shown a safety violation. Every finding concerned liveness.

| Seeds | Cause | Fix |
|---|---|---|
| 994, 1193, 2441 | After a start, the first link alone decided on a snapshot and became its only source. Its loss cost 5 s. | Decide with a quorum of links; query later links; end an attempt that has no source |
| 1024, 9577, 13812 | Nearby validators that do not vote make the quorum's round trip look short. Each term expired just before its first commit, so only its three empty blocks committed and orders starved. | Allow for the farthest peer after a commit from an expired term |
| 44900, 106473 | The same with 25 ms blocks, where no term reached a commit | Allow for the farthest peer up to 500 ms always, and up to 1 s after that evidence |
| 104962 | A tie in the gap poll let one liar of four start a snapshot download that only it could serve | Strict majority; a banned peer is no source |
| 207617, 219132, 229583 | Snapshot sync took over 3 s at a 200 ms round trip while the chain waited for it | Offer at once on a stalled chain; at least six chunks in flight |
| 41257 | Two of three connected validators were behind, and the third had only a snapshot. It lost the gap poll, so both waited 3 s. | Try a snapshot after 1 s without progress if any peer reports a large gap |
| 220696 | Execution ignored a block for its backlog, a discard dropped its ancestors, and consensus retried from too high a block, forever | Retry from the root |
| Reading the code for 220696 | After 512 terms without a QC, every block tree had evicted the certified branch. A scripted test confirmed the permanent halt. | Evict childless blocks first |

Always using the farthest peer's round trip would be simpler, but a liar can inflate its own, and every stalling leader would
then cost 1 s instead of 500 ms on a LAN. The first fix added at most 150 ms to the quorum's round trip; seed 106473 showed
that too little for short block intervals, and a limit on the whole timeout replaced it.

## False alarms

- The lock check assumed that votes leave in the order of signing. A leader's own vote leaves inside its QC, which can be late.
- The restart check required a block that retention had pruned below the snapshot.
- The hour without a quorum showed 2.8 MB of growth, all of it the simulated clients' records of refused requests.
- The fuzzer replayed messages recorded later in the same run, and so held honest signatures from the future.

## The campaign before release 0.1.0

`furrow-sim --first-seed 1 --seed-count 100000 --jobs 22` at commit `db546bb`, on a shared 32-core machine:

| Measure | Value |
|---|---|
| Seeds passed | 100,000 of 100,000, of which 200 at 100 validators |
| CPU time, wall time | 125 core-minutes, 6 minutes |
| Simulated time, events | 265 hours, 1.52 billion |
| Committed blocks, discarded shadow states | 3,892,819; 1,465,965 |
| Process starts, lost disks, snapshot restores | 1,201,187; 64,579; 191,867 |
| Executed requests, fills, liquidations | 11,595,310; 2,728,685; 15,970 |
| Heals without Byzantine validators | 96,646; the slowest new commit took 4,320 ms |
| Heals with Byzantine validators | 103,365; 6 took over 5 s, the slowest 6,045 ms |

The 5 s bound has the least margin at a 200 ms round trip with exactly a quorum, one member of which must catch up first.

All 28 planted bugs were caught at that commit. At `79fa848`, `peer_message_fuzzer` ran 1,956 inputs in 7 minutes
without a failure; it is slow because each input starts a cluster.

## Six seeds in 100,000

Seeds 1 to 100,008 at `3f70160` had six failures, none of safety. All six are in `FormerFailuresPass`.

| Seed | Cause | Change |
|---|---|---|
| 97504 | The quorum needed a validator that waited 15 s for its only snapshot source, which had disconnected. | That wait is at most as long as the download so far. |
| 43070 | Two validators without state waited 4.5 s for each other's snapshot offers. | The first attempt selects after 3 s, once more than f peers have offered. |
| 68072 | A validator declared a stall after 530 ms and refused orders. Longer timers at its peers probably delayed the view change. | A stall needs at least 1 s. |
| 17170 | A validator missed a TC, and declared a stall before it repeated its timeout. | The first repeat comes after half a view timeout. |
| 96614, 57881 | The simulator began the stable phase while links between honest validators were still down or half-open. | It waits for them. |

## The campaign before release 0.2.0

| Run | Seeds | Missed | Failed |
|---|---|---|---|
| `--first-seed 1` | 999 | 0 | 0 |
| `--first-seed 1001` | 498 | 2 | 0 |
| `--validators 7 --first-seed 300001` | 2,500 | 2 | 0 |
| `--scenario behavior_pairs` | 666 | 1 | 0 |
| `--scenario wide_area --validators 16` | 6 | | 1, in which four faulty leaders in a row exceed 5 s |

## Details at release 0.5.0

### What a seed chooses

| Choice | Values |
|---|---|
| Validators, without `--validators` | 100 for multiples of 500; 14 to 49 for other multiples of 100; otherwise 4 to 13, mostly 4 to 7 |
| Genesis | Both commit rules; a block interval of 250, 100 or 25 ms; a fixed cadence, or responsive rounds at least 5 or 20 ms apart; blocks of at most 256 KiB or 24 MiB; terms of 4, 5 or 8 heights |
| Network | Five sites, with a longest round trip of 0.5, 5, 50 or 200 ms; uplinks of 0.1, 1 or 10 Gbit/s. Every message passes through the codec and the production rate limiter, and a full send queue closes its link. |
| Machines | Each component wakes with its own delay, up to 10 ms; fsync takes 0.1 to 10 ms; a signature check takes 2 or 55 µs and an order 2 or 4 µs; clocks differ by up to 1 s |
| Limits | Small segments, snapshot intervals, quotas and sync windows; pruning, relaying and shared signature checks on or off |
| Orders | Six thinly funded accounts on two markets, with resends, transfers, oracle jumps, funding and liquidations |

Each fault phase ends with a heal, which in 40% of cases leaves exactly a quorum of honest
validators connected.

| Fault | Model |
|---|---|
| Partition | Silent, one-way or two-way, or random links. Messages wait as in TCP. After 0.5 to 0.8 s the link breaks and they are lost. A reachable host resets a half-open connection at its next heartbeat. |
| Connection reset, extra delay | Up to 600 ms per message |
| Split views | The proposals of some terms are lost. A QC whose demotions give the next term another leader is hidden until that term has votes. |
| Crash, pause, stalled component | Any number of validators. A broadcast can reach only some peers. |
| Power loss | Of some or all hosts, at a random time, around a chosen file operation, or just after a restarted host has replaced its snapshot. Unsynced data is cut or has zeroed sectors, and any unsynced directory change can be lost. |
| Slow machine | Processing, wakeups and fsyncs take 2 to 10 times as long. Once a second the process is also preempted, for up to that factor times 100 ms. |
| Slow, full or failing disk | Up to 300 ms per fsync; a partial append; an I/O error |
| Lost disk | Empty, restored from an old copy, or with a flipped bit |
| Clock step | 3 s to 1 h in either direction, on at most f hosts |

### The safety checks

Safety is checked on every message.

| Promise | Check |
|---|---|
| Agreement | Every commit and snapshot restore has the header, and so the state hash, of the one committed chain. One block is certified per height. |
| Shadow states leave no trace | Each header equals that of an executor that sees committed blocks only. A pending block commits or is retracted. |
| One signature per height | An honest key signs one proposal and one vote per height, both for the same block, across restarts and disk losses. Its votes obey the lock and the commit rule. |
| A vote means "on my disk" | When a vote leaves, the bytes of the vote, the block, its uncommitted ancestors and their batches would survive a power loss. So would a proposal's reservation and a timeout's opening certificate. |
| Committed is final | Each report has a valid proof, and its block is durable on a quorum. After a restart the validator proves it again, and has every result that it reported, or the snapshot and blocks that recompute it. Byzantine validators and those that have lost a disk count as copies. |
| Requests | Each executes at most once and before its expiry. A refused or forged one never executes. |
| Sequence numbers | Order ids, trade ids and account sequences have no gap or repeat. |
| Memory | The mempool, the batch cache, the shadow states and the queues between components stay within their limits. So does the total that a process has allocated, which the simulator counts in `operator new`. |
| Disk | An honest disk holds no more than the requests, results, blocks and certificates of the run account for, plus each faulty author's budget. |
