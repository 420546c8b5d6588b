# Handing a term over before it starts

Status: current.

## Problem

A [hand-over within a term](hand-over.md) needs the leader's first block. [Traces](traced-latency.md) of 100 validators showed three costs of that:

- A slow leader's first round took 10.0 ms on average and up to 31, against 8.5 for the others. It was part of the two slowest episodes of the run.
- A validator whose executor was far behind could not propose at all. Its view change took 40 to 61 ms, five times in 10 s.
- With 33 crashed, each of them cost a view change of 45 to 200 ms, twenty of them in 10 s.

## Options

| Option | Verdict |
|---|---|
| Blocks record their QC's signers, and the schedule skips validators that sign none | Rejected on paper. 33 fast faulty validators would push 33 honest ones out of every QC, and so out of the schedule. |
| A block's hand-over also stands for its leader's next terms | Rejected on paper. It needs up to 67 entries in every vote, and still a first block, which a lagging validator cannot make. A validator leads twice in 7 s, so most slow phases would be over. |
| The successor's own proposal shows the leader's signature | Rejected on paper. No QC records the hand-over, so a successor that splits the votes gets the honest leader demoted. |
| The preceding term's last block names the successor | Rejected on paper. Its leader can hide that QC, which splits the votes too, and a faulty next leader then extends the older block and demotes the honest one. |
| Its second-to-last block names the successor, which leads only on the last block's QC | Chosen. The exemption from demotion starts one QC before the change of leader, so every branch has it. |

A term's blocks name at most one successor. Otherwise two faulty leaders in a row would get two stalls without a demotion per suspension, instead of one.

For an absent leader, a quorum's signatures stand in for its own, and the present leader continues. The absent one is not demoted, because a demotion in
mid-term is another QC to hide. Each of its terms therefore costs one more message per validator, which shares the vote's packet.

## Results

Pairs are p50 / p99 in ms. Each is one run, on 100 validators.

| Case | Before | After |
|---|---|---|
| Simulator, three sites with round trips of 80, 150 and 200 ms, 10,000 orders/s | 420 / 615 | 389 / 579 |
| Simulator, four sites with packet loss, 10,000 orders/s | 748 / 948 | 733 / 942 |
| Simulator, 33 crashed, equal machines, light load | 38 / 66 | 36 / 42 |
| Real machines, view changes in the 13 s after 33 crashed | 27 | 1 |
| Real machines, view changes in 10 s with ten starved executors | 5 | 1, in each of two runs |

On four sites the leader's site was the wrong guess. Rounds took 175 ms although the best site needs 105, and the last vote waited 28 ms on average for a
broadcast batch. The likely cause is that one lost packet from any of 100 authors delays a voter. Listing only hinted batches there was not tried.

## What faulty validators gain

The first version always chose the fastest leader, so a faulty validator that was a little faster than the rest got every term that was handed over. On a
wide-area network that is most terms, and no honest block lies between them any more. The successor is now drawn from all that are nearly as fast. The wide-area
figures above predate this. Two costs remain:

- If all the fast validators are faulty, only the overdue rule bounds their censorship.
- The one stall without a demotion per suspension can now directly follow another leader's stall, so a gap can be one view timeout longer.

## Details at release 0.5.0

### The two ways, and what faulty validators could do

- **Before the term.** The leader of heights 13 to 16 sends a signed `HandOver` to the leader of heights 9 to 12. That one names the successor in
  block 11, its second-to-last, and shows the signature. The successor then proposes block 13 on the QC of block 12. On any other parent, the
  scheduled leader does. A validator whose execution is far behind thus costs no view change.
  A crashed or silent leader costs none either: each validator that finds it so signs a `HandOver` to the present
  leader, and a quorum of those replaces the missing signature.
- **Within the term.** An earlier block of the term names the successor, which leads the rest of it.

| Faulty validators could | But |
|---|---|
| Get an honest validator demoted, as its successor or by naming it | If a term times out after its hand-over was certified, neither leader is demoted. The votes for the block before the change go to both leaders, so the successor cannot hide its QC. After its first QC, the successor for a whole term is an ordinary leader. |
| Hide the QC of block 12, so that two leaders split the votes for block 13 | That QC proves that a quorum had the one for block 11. Every later branch therefore records the hand-over, and demotes nobody for that term. |
| Stall without a demotion in these ways | Such a timeout suspends hand-overs for many terms. A leader may still name itself for the next term, because it is demoted if that term fails. |
| Take an honest validator's term | That needs its signature, or those of a quorum that would otherwise time it out. |
| Lengthen a term | A successor within the term inherits its timer. |
| Let a demoted validator lead, or delay the recovery from a view change | A demoted validator cannot be named, and a successor leads only after a QC that commits a block. |
| Attract honest leaders' terms and stretch them, or censor in them | They are chosen only while their own rounds are short, and no more often than honest validators that are nearly as fast. If all the fast validators are faulty, they get most terms, and only the [overdue rule](../docs/consensus.md#censorship) bounds their censorship. |
