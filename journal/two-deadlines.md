# Judging a leader by its delivery, and waiting for slow voters

Status: current. The aim for 33 silent and three slow validators is met in most seeds, not in all.

## Problem

One timer ran from the start of a height to its QC, and followed the farthest peer. With exactly a quorum on real machines, a slow machine got over ten honest leaders
timed out. On loopback, three leaders that inflated their round trips stopped commits for 6 to 7 s. The first asks for a longer timer, and the second for a shorter one.

## Decision

A validator could not tell a slow voter from a leader that withholds its QC. Late votes now go to all peers, so a leader can withhold only its block, and the timer
[splits in two](../docs/consensus.md#the-view-timer). No rule of `SafetyRules` changed.

## Options

Three stalling leaders of ten, simulated, with the worst of four proposal delays from 280 to 700 ms:

| Delivery allowance | Longest time without an order commit |
|---|---|
| Two round trips to the leader; one and a round time only after a view change | Over 5 s, because the first faulty term lasted 2.3 s |
| One round trip to the leader and a round time (kept) | 4.1 s. Real processes at 530 ms: 4.0, 3.6 and 3.4 s. |

`slow_quorum` with 31 validators, each row on top of the previous ones. The changes within a row were not measured apart.

| Change | Seeds that pass | Longest latency |
|---|---|---|
| Two deadlines; silence is always detected; the [3 s window](admission-by-leader-delay.md) | 2 of 6 | 8.1 s |
| A validator that starts to share checks gets recent claims, and does not wait longer for faster peers; a corrected model of shared cores | 3 of 6 | 5.8 s |
| A leader may take a silent leader's term in a recovery or a suspension | 16 of 18 | 5.9 s |

Without the last row, the last two blocks of a recovery term waited for the next silent leader's view change and three more rounds.

## Results

Simulated; "before" is the same simulator with the previous consensus and window. `slow_quorum` has 20,000 orders/s, of which each request stands for 100, `three_chain`, and responsive rounds.
Latency ends at the first durable commit in the network. A slow machine is also preempted, so a factor of 4 leaves it about a fifth of its speed. A run of 100 validators takes several minutes and 4 GB.

| `furrow-sim --scenario` | Before | After |
|---|---|---|
| `slow_quorum --validators 31 --duration-s 25 --seed-count 18 --max-failures 20` | 3 pass; 2.0% refused; latency 8.8 s; gap 6.7 s | 13 pass; 0.02%; 6.8 s; 4.8 s |
| `slow_machines --seed-count 24` | 20 demote an honest leader | All pass |
| `slow_quorum --validators 100`, seed 1 | None refused; 3.4 s; 3.4 s | None; 4.2 s; 3.5 s * |
| The same, seed 2 | Not run | 0.008%; **6.2 s; 5.2 s** * |
| Seed 1 with `--behaviors withheld_proposals,withheld_votes,withheld_certificates` | 0.05%; 6.9 s; 4.5 s | None; 4.9 s; 3.3 s * |

\* Before the last correction below. The 16 of 18 above became 13 after changes that moved the seeds; the difference was not examined.

The two failing seeds that were traced had two and three silent leaders in a row as the silence began. The slow voters then needed about 2 s for the block that held the backlog.
Fetches from the nearest peers, or `two_chain`, should add margin; neither was measured here.

## What failed

- **Repair at every height.** A model-run test on real processes sent each proposal to only f + 1 honest validators. They repaired it at their deadline and charged nothing, so a term took 5.8 s at 200 ms,
  without a demotion, and orders up to 6.8 s. A repair now spends the reserve, and works once per term. The same test then gave at most 3.6 s, against 2.9 s before any of this.
- **Only leaders counted their own vote.** With exactly a quorum, nobody else could then form the QC.
- **Repair on request.** A voter that holds a sibling asks for nothing. Voters now forward the proposal to peers that have not voted.
- **Cores as a first-come queue.** One large block starved the simulated mempool, which no real scheduler does. Busy components now share the cores.

## The two seeds of 0.4.0

- **9202837.** A needed voter had deferred a signature check, and waited for claims from restarted peers that had not yet heard its request. Why it waited over 260 ms is inferred: a round trip to a quorum that included the liar's.
  A new link now gets the request, and an undisputed block waits for its voters.
- **9108512.** Two silent leaders each cost a whole timer, because a restarted validator called no peer silent for 10 s after a new link. An announced abstention now shows activity instead.

## What remains

One faulty validator can dispute every block, and so restore the old deadline against slow voters. A leader that makes a few honest validators refuse its block gets the certificate deadline too.
The cost of the vote broadcasts on 100 real validators was not measured.

## Details at release 0.5.0

### The view timer

A vote whose QC is late goes to all peers, and each forms the QC itself. From the delivery deadline on, voters also forward the proposal to random peers that
have not voted, and ask for their certificates. An undisputed block thus needs nothing more from its leader, and the chain runs at the pace of its slowest needed voter.
A repair for a validator that suspects the leader spends the reserve, and can add one round trip to the term. At the later heights of that term, one suspicion disputes a block.
Otherwise a block is disputed if more than f validators suspect the leader, or if one has timed out, refused its vote or voted differently. A faulty validator can claim that, but
gains only the certificate deadline, which allows for every honest voter that is not slow.

Each deadline is an allowance for the height, plus a reserve that the heights of a term share. Only late deliveries spend it, so a faulty leader has it once per
term, and slow voters leave it whole. No measurement can tell distant peers from ones that delay their heartbeats, so a peer outside the nearest quorum counts for at
most the genesis parameter `max_round_trip_ms`. The allowance has no time for a fetch from a distant leader, so a leader that has lacked its parent or had a long round
lists no batch [optimistically](../docs/mempool.md#broadcast) for the rest of its term.

A term's first height also allows for fetching the previous leader's last block. Its reserve grows by the time
that the previous term's blocks took to transfer and execute, because a needed voter may have got none of them. Time that a vote spends waiting for the validator's own execution, disk or sync does not count, up to a limit.

After more than f + 2 expired terms without a commit, each further one enlarges the reserve. A loss of quorum cannot cause that, because terms
then do not end. The growth lasts until a term completes without needing it.

## The failing seeds

**`slow_quorum`.** Each request stands for 100 there, but two limits in bytes counted it once. No signature was checked before its block arrived, and the first block after a view change held the whole backlog.
Weighting both is a correction of the model, not a gain: of 18 seeds 15 passed before, 15 with the check jobs weighted, and 17 with both. Seed 17 had five silent leaders in a row and took 6.2 s.
All 18 pass since the next change, which also moved the seeds; the slowest order takes 4.9 s. Letting a lone slow validator skip all signature checks changed nothing, because none shared checks in time, and was dropped.

**A paused voter** suspected the leader as it woke, before it had handled the proposal. The height then spent the reserve, and one lost packet at the next demoted an honest leader.
A wakeup that is over 50 ms late now counts twice as a local wait.

**`slow_machines`.** Five of 100 seeds refuse up to 6 of 1,200 orders, each during a gap of over 1 s. The promise to refuse orders 1.1 s after a quorum loss requires that, so it stays.

**Two adjacent censors** with inflated round trips take 540, 505 and 540 ms, which is what the timer must give an honest leader at 250 ms. Only a shorter reserve would bring that p99 from 1,576 below 1,500 ms.

**A liar's junk on an idle chain** of four validators grows the log by 0.56 GB a day over 40 s, or by 0.92 if its first term of 160 kB falls within them. Release 0.4.0 gave 0.91 or more in two of four runs, and this one in one of six.
A voter cannot refuse that term: it cannot tell invented batches from ones that it has missed until they have executed.
