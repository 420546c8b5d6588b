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
