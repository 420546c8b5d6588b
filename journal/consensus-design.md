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

## Details at release 0.5.0

### Wide-area rounds

A validator counts the network as *wide* if no quorum is within 150 µs × n, and at least 10 ms, by the least round trip of each link. A message delay then costs more
than n votes do. Load does not change that choice, faulty validators cannot while the honest ones are connected, and validators need not agree on it.

- Votes go to all peers, and each forms the QC itself. With early proposals, a block then takes about one message delay instead of two.
- The leader sends an early proposal a third of its quorum round trip after the previous one at the soonest, and again as an ordinary one once it has the QC. No voter depends on the early copy.
- A lost packet costs a distant peer a round trip or more. A voter therefore forwards the proposal, with its QC, to up to four nearby peers whose votes are missing. A validator that forms a
  QC forwards it to the leader, with a probability that falls with their distance. Nobody requests these repairs, so nobody can flood them.
- A distant leader broadcasts its [hand-over](../docs/consensus.md#hand-over) one term sooner.

### Relays

If uploading a proposal to every peer at `network.uplink_bytes_per_s` would take longer than one more message delay, the leader
sends it to √n relays, to the next leader and to the [major senders](../docs/mempool.md#inline). The relays are drawn from a third of the validators: the nearest of the half that sign most QCs. Each
relay has one recipient fewer than the one before it, so that all finish together, and serves first those that sign most. It
forwards the expected leader's proposal before verifying it, unless that leader has ever sent it an
invalid one. If the votes stop for a round time before they make a QC, the leader sends the proposal directly to every peer that
has not voted. It also sends it on every new link. On a wide-area network small proposals always go directly.

#### Constants

| Constant | Value |
|---|---|
| Allowance | The leader's pacing delay or T, whichever is longer, plus 40 ms. T is the sum of the deadline's round trips. |
| Reserve | 200 ms + T. It grows by half of that per expired term, to five times as much. |
| A late QC | The delivery allowance has passed, but between one round time and two plus 40 ms after the vote |
| Allowance for the previous leader's last block | Four times its transfer time at `network.uplink_bytes_per_s` |
| A vote's local wait that the timer leaves out; the reserve for the previous term's blocks | Each at most 2 s |
| Round time | The lower tercile of 63 rounds; at most 500 ms above the farthest round trip |
| Pause between rounds | The round time, or the latest round if shorter, less two round trips, 5 µs per action and `consensus.max_round_processing_ms` |
| Demotion | 8 n terms, times `block_interval_ms` / `min_block_interval_ms` |
| Suspension of hand-overs | 8 n terms |
| A slow leader | Two thirds of the average share of about 32 QCs, or twice the round time |
| Equally fast successors | Within 1.2 times the least round time per share of the QCs |
| A distant leader | A quorum round trip, without silent validators, of 1.2 times the successor's rounds |
| A silent validator | Its broadcast, due every second, is 500 ms and a round trip late. A new link or an announced abstention counts as a broadcast. |
| `uncertain` | No certificate for `block_interval_ms` + 600 ms; the 600 ms fall by 1.5 round trips, to at least 250 ms |
| An ignored clock step | Over four times `max_clock_skew_ms` |
| Answers to one peer, per second | 10 to its queries, 10 to its stale suspicions and timeouts, and 10 plus one per round to its block requests |
| Signature checks for one peer's invalid or outdated certificates | 333 a second for each kind of message, after a burst of ten certificates |

#### Sources

The rules were checked against these sources. The papers themselves were available only up to their introductions.

| Source | Its rule | In Furrow |
|---|---|---|
| Oracle's Agda proof of DiemBFT (LibraBFT), `oracle/bft-consensus-agda`, `RecordChain/Assumptions.agda` | Three-chain safety follows from two rules: vote once per round, and never for a parent below the head of a two-chain that was voted on. | `already_signed` and `below_lock` |
| IOG's Agda proof of Jolteon, `input-output-hk/formal-jolteon`, `ShouldVote` and lemmas 1 to 3 | Vote only in the current round and above the last vote, on a QC of the previous round, or on a TC of the previous round with a QC at least as high as any that it reports. | `not_current_height`, `unopened_height` and `invalid_certificate`. A TC covers a term, so its signers abstain for the whole term. |
| DiemBFT v4 in Aptos, `safety_rules_2chain.rs` | The same, and a timeout reports a QC at least as high as any that was voted on. | A vote adopts its proposal's QC, and a timeout reports the highest. |
| Yin, Malkhi, Reiter, Gueta and Abraham, [HotStuff](https://arxiv.org/abs/1803.05069), with [a restatement of its proof](https://seafooler.github.io/2022/01/24/understanding-safety-hotstuff) | `safeNode`: extend the locked block, or carry a QC above the lock. | Comparing heights is equivalent, because one block is certified per height. |
| [HotStuff-1 and the prefix speculation dilemma](https://decentralizedthoughts.github.io/2024-08-24-hotstuff1) | A speculative result must not be treated as final. | It is labelled `pending`. |
