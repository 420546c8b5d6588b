# Refusing blocks that omit overdue batches

Status: current.

## Problem

Omission did not demote a leader, so 33 leaders that omitted orders and stretched their terms delayed orders by up to 8.7 s, for as long as they liked.
A voter cannot simply refuse a block that lacks a batch which it holds: a faulty author could give the batch to everyone but an honest leader.

## Options

| Design | Verdict |
|---|---|
| Each validator reports each overdue batch once. Leaders list those with f + 1 reports first. Voters require those with a quorum of reports, unless the block has 128 KiB of reported batches. | A prototype passed 1,497 seeds. Rejected on paper: faulty reporters can attest batches at the leader only, and so fill its block with what voters do not count; the leader's quota can drop a required batch; and a censor complies with 128 KiB. |
| A report is a bounded list that replaces the previous one. | Kept. An attested batch is in over a third of the lists, so all of them fit three lists' worth of space, and the voters' rule needs no exception for full blocks. |
| The leader lists a batch as soon as it is attested. | Rejected on paper: it may have one honest holder, and every voter would fetch it within the round. Validators fetch it first and confirm that. |
| Lists of 16 batches, to save work. | Rejected on paper: distant validators would choose disjoint lists, and with an agreed order faulty authors could fill them. |

## Measurements

100 validators, 20,000 orders/s, 33 that omit orders and stretch their terms, one run each, before the reports were slowed as described below:

| Network | p50 / p99 | Refused |
|---|---|---|
| 3 ms round trips | 176 / 672 ms | 0.06% |
| Four sites, 70 to 215 ms | 1,677 / 4,270 ms; the aim is 3,500 | 0.05% |

In the simulator with 16 validators, afterwards, p99 is 706 ms on a local network, 2,120 ms if the censors also inflate the round trip, and 2,428 ms on four sites.

## The wrong guess

I bounded each report's size and took that for a bound on the cost. Under overload the lists change all the time, so each validator sent 20 reports a second to 99 peers.
That took 0.07 to 0.1 cores per validator on a cluster. With 100 validators on one machine, the mempool and control threads took 11 to 14 of 32 cores and the chain stopped.
No simulator test showed it, because the simulator gives every component a core of its own. Under overload a list now changes about once a second, which only delays detection. Confirmations
cannot be delayed without bound, because voters rely on them, so the grace period includes their spacing.

## Repeated and late batches

A leader could list committed batches again for free. Refusing the first repetition would let a faulty author frame a restarted leader, so each leader has a small budget.

An author that gave its batch to the voters 20 ms after the leader slowed every round without causing a fetch. Voters now charge the wait to the author of the last batch to
arrive. That alone left 282 of 361 blocks among ten simulated validators, because the one leader that kept listing such batches never saw the wait. With the leader charging its own
slow rounds too, 326 remain.

## The report limit

A token bucket allowed one new list a second. Successive censoring terms drained it, so a first list was exempted while rounds were fast. Both stood for one
fact: lists must change rarely when processors are short. A list now lasts for 20 times the rounds' processing time, up to a second, and the bucket is gone.

## Inflated round trips

A censor that held each proposal for 540 ms was refused at its third, because its batches were required after about 1.15 s: 170 ms until the broadcast, 170 ms until the
reports, and a grace period of 750 ms. The grace period is what protects honest leaders, so I shortened the second wait instead, and only while the proposal is overdue too.
The p99 fell from 1.68 to 1.11 s. With delays of 400, 500, 520 and 700 ms it is 1.23, 1.43, 1.07 and 1.28 s.

## Junk in attested batches

Voters charged the leader for each batch that had not come from its author, so faulty authors could drain an honest leader's budget with batches that it had to list.
More than f reports or confirmations prove the author, who is now charged. That alone is not enough, because faulty validators can report to the leader only. A leader
therefore lists an exhausted author's batch only with a quorum of holders, of which every voter sees more than f. A required batch always gets that quorum.

## Censors that list only the required batches

| Way to demote them | Verdict |
|---|---|
| A shorter grace period | It moves the threshold, and a censor moves with it. An honest leader that hears the reports last behaves identically. |
| Authors suspect a leader that omits their own batches | Rejected on paper. It needs every honest validator to have traffic, or else f faulty ones and one overloaded honest one end an honest term. |

Omission adds little to what delaying does: a leader that lists everything and holds each proposal for 540 ms also delays an order by four such rounds. The liar has this
behavior, and docs/guarantees.md has its latencies. A `max_round_trip_ms` that fits the network is the remedy.

## A backlog that honest leaders did not drain

On four sites with smaller machines, the censors raised p50 / p99 to 3,270 / 6,030 ms, against 1,051 / 2,600 on an earlier build, and 16 MB stayed unlisted. The byte limit
of a block, 6 MB, was not the likely cause. The honest validators sealed about 29,000 batches, and about 70 honest blocks of at most 400 batches can list no more than that.
Authors seal four batches a round and a block lists four per validator, and the rule that spaced seals by the backlog's age had just been removed.

An author now seals less often while its oldest batch is overdue. In the simulator with 100 validators, three seeds each, the p99 in ms:

| Run | Before | After |
|---|---|---|
| 3,000 orders/s | 2,853; 2,280; 2,750 | 2,390; 2,337; 2,214 |
| 2,000 orders/s, slow execution, and censors that withhold their votes | 3,247; 3,462; 3,787 | 3,456; 2,855; 2,670 |

The simulator never reached 6 s; it has no client resends and no shared cores. So the cause is inferred from the counts.

On real machines and a new chain, the change left 1.7 MB unlisted and gave 1,780 / 4,890 ms, which still misses 3,500. The censors made 33 of the 141 proposals, so
hand-overs gave them no extra share. There were 12 view changes in 40 s, and the longest gap between commits was 4.1 s.
