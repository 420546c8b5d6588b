# Consensus: decisions beyond the textbook rules

Status: partly superseded by [view-change](view-change.md) and [short-hops](short-hops.md).

A leader now reserves its whole term, gets the opening certificates only if its proposal is late, and times out at once if it is far
behind.

| Problem | Options | Choice |
|---|---|---|
| The leader must persist before it proposes, and that fsync lands on top of the batches that were sealed just in time | Persist the block, then send; or persist a reservation of the height when it opens, and sign once in memory | The reservation. It is as safe, because a restart forfeits the height, and it takes the fsync off the path. The signed proposal is logged afterwards for audits. Its gain was not measured alone; an fsync takes 1 to 3 ms here. |
| Demotion must be the same everywhere, also for a validator that restores a snapshot | Keep it in the executed state; or in the data that votes sign | The vote data. The highest QC alone then names the leader, with no wait for execution. It adds up to 170 bytes to a certificate. |
| After several timeouts, validators may hold different QCs and so different demotions | Ignore demotions from the third term on; or on every second term | Every second term. Those terms guarantee agreement, and the others keep skipping known stallers. |
| A faulty leader can show its last QC to everyone but its successor, which then gets demoted | | Each validator forwards the certificates that open a term to its leader: 99 messages a term. |
| Under overload, votes wait for execution, the timer fires, and view changes add to the load | Longer timeouts; or stop the timer while the vote waits locally | Stop it, for up to 2 s. At 2.2 times the capacity there was no view change in 14 s. |
| A restarted or lagging leader costs a full timeout | | A leader's own timeout ends its term. At first it resigned at once: when no validator had the chain's data, terms changed 47 times a second, so it now waits 60 ms. |
| Timeouts and their certificates repeat the same signatures 100 times | Replace known certificates by cached ones; or cache single signatures | Single signatures. TCs for one term have different signers, and the cache needs no knowledge of the message. |
| The block tree evicted its lowest block at 512 | | Twice wrong. It could evict the certified branch, first behind 512 failed terms and then behind 512 certified blocks without a commit, and either halted the chain for good. Now only childless blocks and blocks whose commit is certified are evicted. |

With the next 33 leaders killed at once, on 100 validators over 34 machines at 20,000 orders/s, the longest gap between commits
was 647 ms (015eb29): dead links end each term in about 15 ms.

One early run showed an 8 s gap and wrong answers in that test. A lying validator from an earlier run was still alive, which made
34 faulty validators; clients rejected its answers by their proofs. Runs now start by stopping every process.
