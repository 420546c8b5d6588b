# One adversary in the simulator

Status: partly superseded by [strict-simulator-checks](strict-simulator-checks.md).

A wait of over 5 s under faulty leaders now counts as a miss, not as a pass.

## Problem

Release 0.1.0 passed 100,000 seeds. Yet 33 colluding validators stopped a real wide-area cluster for as long as they stayed, and
small scripts showed a double signature, a 70 s halt, and two ways to demote honest leaders. The simulator could not see these:
its liveness clock stopped under Byzantine leaders, an empty block counted as progress, liars drew their behaviors independently,
links and processors were infinitely fast, and nothing checked demotions, allocated memory, or votes against proposals.

## Decisions

**One strategy at 100%.** Independent liars at 50% almost always supply the one vote that an honest leader lacks. The adversary gives
all f the same behaviors. They coordinate only through the list of accomplices, so `furrow-liar` processes do the same without a channel.

**Allocated memory.**

| Option | Verdict |
|---|---|
| The components' gauges | Kept, but a block that understates its sizes understates the gauge too. |
| `mallinfo2` | One figure for all hosts, disks and checkers. |
| A 16-byte header in `operator new` that names the host | Chosen. The two operators take about 2% of the CPU time. |

**Load.** 20,000 orders/s on 100 validators would be 2 million executions and 500 MB of simulated disk per simulated second. Each of
460 requests a second therefore counts as 43 in bandwidth and processing time. That misled the mempool once: it saw a low rate, sent the
weighted requests through the leader's uplink, and stalled. The scenario now selects the broadcast route, as the full rate would.

**The liveness limit.** A plain 5 s for a new order failed in 4 of 1,000 seeds on the corrected protocol. At a 200 ms round trip a faulty
leader can hold a term of eight heights for 4 s, and schedules do put two in a row. Stopping the clock was the old mistake, so the limit
grows instead by the documented longest term for each Byzantine term, and the summary counts every wait over 5 s. The wide-area scenario
and the scripted tests keep the plain limit.

## What it finds in the old logic

The first version of the adversary, on the components of release 0.1.0, failed 115 of the seeds 1 to 2,000 of `--scenario mixed`.
Failures are attributed by the violated check and the strategy in force; only a few traces of each kind were read.

| Fault | Failed seeds | First seeds | Check |
|---|---|---|---|
| A vote and a proposal for different blocks at one height | 22 | 112, 123, 311 | Signatures |
| A predecessor's withheld payload demotes honest leaders | 8 | 10, 58, 72 | Demotions |
| Fetches of nonexistent batches fill the control lane | 54 | 3, 54, 136 | New order, demotions |
| A QC revealed after the TC, with `two_chain` | 5 | 563, 1056, 1116 | Demotions |
| Blocks of `cancel_all` actions, which the cost model then overcharged | 16 | 175, 239 | New order |
| Others, mostly demotions at a 200 ms round trip | 10 | 360, 833 | |
| The wide-area stall, with `--scenario wide_area --ignore demotion` | 6 of 6 | 1 to 6 | Order gap |

**The cause of the wide-area stall.** The trace has the real run's symptoms: single QCs, and a timeout every 1.1 s. The central site's
nearest quorum, liars included, is 80 ms away, so its timer allowed 740 ms for the three rounds after a TC. Each round needed the slowest of
66 honest votes and took 300 to 430 ms. That site's 17 honest validators timed out before the third block, which got 49 votes, in every term.
Both fallbacks of the timer needed a commit or 34 expired terms. The real run's full matrix of round trips is not known, so these were tried:

| Network | Seeds with a gap over 5 s |
|---|---|
| Two sites within 160 ms of all others, and lanes that share no queue | 0 of 4; the longest gap was 4.7 s |
| Each site 170 ms or more from its farthest, a shared queue, 1 Gbit/s per validator | 1 of 4 |
| The same with a third of that bandwidth | 6 of 6 |
| The same without resends of batches, which were the first suspect | 5 of 6 |

## What it found in the new logic

| Finding | Fix |
|---|---|
| Nobody answered a suspicion at a lower height, so a leader could keep f honest validators without certificates for its term | Answer it, and repeat suspicions before a stall is reported |
| A faulty successor showed the last QC of a term to half of the validators, which doubled its stall | The previous leader broadcasts that QC |
| A hidden first QC of a term appointed a leader who never knew it, and who was then demoted | Such a parent demotes only its own proposer |
| Certified, uncommitted blocks filled every execution backlog, which then ignored the blocks that would commit them: a permanent halt | The limit applies only while a commit is pending |
| Batches that got no validity claims held votes for 250 ms, beyond an honest leader's reserve | A listed batch waits less |
| With exactly a quorum, a restarted validator's two terms of abstention each ran the whole timer | The `too_few_voters` suspicion |
| A block that execution had ignored was sent again only after 1 s, which demoted an honest leader | 100 ms once a commit has made room |
| Under a quota smaller than the largest batch, every offer was ignored, so a lost batch blocked its author | Require room for a quarter of the quota |
| A snapshot download waited 15 s for a disconnected source while the quorum needed the validator | Abandon it if it has no data yet |
| After several timed-out terms, the skipped heights made the leader time out as far behind | A short branch that is being committed does not count |
| A leader idled while the batches of more than f deferred authors were overdue, and they ended its term | It proposes an empty block |
| A faulty leader's stall counted as queueing at the signature checkers, and lengthened the wait for claims in the next term | The delay counts only while a queue exists |

False alarms: probe orders of unfunded accounts, which blocks now skip; a `cancel_all` charged as much as an order; and a leader's vote
that first left inside its QC after a bit had flipped on its disk.

## Details at release 0.5.0

### The behaviors

| Behavior | Effect |
|---|---|
| `equivocating_proposals` | Sends two blocks at one height to two groups, later each to the other group, and collects votes for both |
| `late_proposals`, `empty_proposals`, `partial_proposals` | Delays by up to 1 s; lists no batch; sends to some peers |
| `stale_parents` | Builds a fork on an old QC, or proposes every height of its term on one parent |
| `early_proposals` | Extends each new block before its QC exists, with a different chain for each of two groups, some on a parent that does not exist |
| `partial_votes` | Sends each vote to random peers, which can then form a QC that the leader lacks |
| `repair_floods` | In each round, sends all peers copies of the proposal and requests for its certificates, parent and batches |
| `unopened_heights` | Proposes at a height that no certificate has opened |
| `withheld_certificates` | Shows a QC to some peers or to none |
| `forged_authors` | Lists an invented batch in the name of each other validator |
| `withheld_proposals` | Stays connected, and neither sends nor relays a proposal |
| `stretched_terms` | Holds each proposal for `--proposal-delay-ms` (200), or until an honest validator suspects it |
| `censored_batches` | Lists one junk batch and nothing else |
| `minimal_proposals` | Waits for `--proposal-delay-ms`, and then lists only the overdue batches that voters require |
| `withheld_payloads` | Lists `--invented-batch-count` (512) batches in its term's last block. No accomplice gives them to an excluded validator. |
| `unavailable_payloads`, `understated_sizes` | Sends the excluded validators another block: one of 4,096 batches that do not exist; one that declares 1 byte for each batch of `--flood-batch-bytes` |
| `expensive_blocks` | Fills its term's last two blocks with `cancel_all` actions, up to the genesis limits |
| `late_certificates` | Hides one QC of its term until after the view change |
| `repeated_batches` | Lists one batch many times, or its own committed batches again |
| `late_batches` | Gives a batch to the leader, and to the others 20 ms after the block that lists it |
| `false_hand_overs` | Names a random successor for its own term or an accomplice's next one, and may hide a block and its QC from any successor; as a successor, proposes nothing |
| `excluded_leaders` | Sends no consensus message to the honest leaders of the next three terms, and signs their terms over to itself |
| `silence` | Stays connected and sends nothing |
| `false_timeouts` | Suspects and times out every honest leader at once; tells starting validators that it may have opened any term |
| `selective_votes` | Votes only for its accomplices' blocks, and broadcasts useless votes so as not to count as silent |
| `withheld_votes`, `equivocating_votes`, `false_state_hashes` | Does not vote; votes twice; signs a wrong state hash |
| `stale_certificates` | Reports an old QC in timeouts and in answers to the start-up query |
| `withheld_batches` | Sends batches to some peers, also when asked for them |
| `forged_orders`, `replayed_orders` | Batches altered or unaltered copies of others' requests |
| `false_hints`, `false_validity_claims` | Hints at batches that do not exist; calls every batch valid |
| `false_sync_data` | Corrupts, delays or drops sync messages, and corrupts or drops receipts for peers |
| `slow_snapshots` | Keeps asking every peer to pin a snapshot, and serves one piece of its own every 4 s |
| `false_client_replies` | Changes prices in pending and committed results; reports an accepted request as refused |
| `corrupt_messages` | Also sends each message with one random field changed, signed again |
| `floods` | In each block interval, sends junk batches, requests and forged certificates to all peers |
