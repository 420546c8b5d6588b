# Votes to all and early proposals

**Problem.** On ten regions an order spent 303 of 448 ms between its proposal and the committing QC, because each of three rounds took two message delays: to the voters and back.
With 33 validators crashed it was 955 ms, because every round then needs the farthest voter.

**Method.** `furrow-sim latency`, `three_chain`, terms of 4, a request weight of rate / 1,000. Figures are p50 / p99 in ms at the entry validator, each from one seed of 8 to 12 s,
so differences under 5%, and any p99 with faulty validators, are noise. No run refused an order, except where stated. Nothing here was measured on real machines.

| 100 validators | Before | Votes to all | Also early proposals | Target |
|---|---|---|---|---|
| Ten regions | 433 / 665 | 387 / 569 | 315 / 502 | 340 / 520 |
| The same, 33 crashed | 1,388 / 1,918 | 1,054 / 1,439 | 756 / 1,046 | 720 / 1,050 |
| The same, all up, 200,000/s | 548 / 794 | | 506 / 760 | 400 / 600 |
| Four sites | 498 / 713 | | 457 / 614 | 490 / 720 |
| The same, 33 silent | | | 698 / 981 | 850 / 1,400 |
| Three sites, 33 crashed; median of three seeds | 191 / 481 | | 132 / 232 | 250 / 500 |

The last measured column includes the corrections below, except that only the three sites had the last one. With it, 33 crashed on ten regions took 773 / 1,055, and three sites without crashes 112 / 225.
Under `two_chain`, ten regions take 251 / 442, the same with 33 crashed 595 / 828, and four sites 367 / 539. One site uses none of this: a steady 200,000/s at weight 200 took 336 / 540 before and 346 / 567 after.
 "Votes to all" includes the nearby repair of proposals.

## What the traces corrected

| Finding | Change | Effect |
|---|---|---|
| With a bare quorum, the leader was often the last to get the QC, by 100 to 400 ms: one vote waited behind a lost hint, and nobody repaired the leader. A block that followed an ordinary one by 5 ms was nearly empty, and the next came 240 ms later. | Voters forward QCs to the leader. Early proposals are at least a part of the round trip apart. | 40 validators, 13 crashed: 859 / 1,269 to 749 / 1,025, not measured apart |
| Half of the round trip was too long a spacing. | A third | 40 validators: 1 to 8% at p50 |
| Hints left every 10 ms. | At most four per round trip | 33 crashed: p99 1,036 to 974; 6% fewer messages |
| The interval between pipelined blocks is about half of the leader's round, so every leader seemed distant and handed over. | A round runs from an ordinary proposal to the leader's second copy of the next. | A constant factor of 1.8 gained 5%, and this replaced it. |
| A distant leader's `HandOver` came after the block that should have named it. It then handed over within its term, which took 290 ms. | It is broadcast one term sooner. | 16 validators on four sites, 50/s: p50 282 to 246 |
| A distant validator's inline requests reached each leader after its term, until they were overdue. | It broadcasts them. | The same: p99 798 to 434, against 636 before any change |
| With a bare quorum, one lost `HandOver` for a crashed leader cost a view change, because the repaired rounds outran its retransmission. | The leader waits up to 200 ms and a round trip for it. | Three sites, 33 crashed: p99 412 to 810 fell to 226 to 306, against 360 to 575 before any change |

Among four equal sites a hand-over now gains nothing, because the exchange of votes sets the pace, wherever the leader is. It still gains where two sites hold a quorum.

## Faulty validators

Ten regions, 22 validators of which 7 lie, 15 s, weight 50. A few view changes decide p99, so it varies by about 20% between runs.

| Behaviors | Before | After |
|---|---|---|
| `withheld_votes`, `withheld_certificates`, `withheld_proposals` | 1,145 / 2,967 | 497 / 1,599 |
| `partial_proposals`, `selective_votes` | 1,456 / 4,541; 18 refused | 462 / 1,498 |
| `stretched_terms`, `censored_batches` | 530 / 1,809 | 478 / 1,925 |
| `stretched_terms`, `selective_votes`, round trips inflated by 600 ms | 1,044 / 1,707 | 661 / 1,673 |
| `minimal_proposals` | 869 / 2,342 | 605 / 2,051 |
| `late_certificates`, `false_hand_overs` | 660 / 2,091 | 490 / 2,173 |
| `withheld_batches`, `late_batches` | 619 / 1,271 | 468 / 999 |
| `partial_votes` | 414 / 965 | 307 / 889 |
| `repair_floods` | 318 / 964 | 293 / 896 |
| `early_proposals` | 373 / 957 | 490 / 2,221 |

The earlier code ignored early proposals. They now let a leader equivocate and fail its own term, which costs about as much as the other ways to do so.

## Longer terms gain nothing

Commit c2567c5d has the prototype.

A term's first block waits for its parent's QC, so longer terms should have helped. Two ways to remove that pause without a change of the genesis were built: early proposals into a term
that was handed over to the same leader, and scheduled leaders that hand over to the present one for up to 16 heights.

| Ten regions, 33 crashed | p50 / p99 | Block interval |
|---|---|---|
| Early proposals within a term | 757 / 958 | 162 |
| Also into a term that the leader has taken | 749 / 974 | 158 |
| Also runs of 16 heights | 759 / 940 | 152 |
| Instead `term_length` 16 | 754 / 944 | 150 |

With all validators up they gained at most 3%. The pause is mostly made up by the next height, whose early proposal is already waiting. Both were removed. They needed a longer start-up abstention,
and gave a faulty leader longer runs. Terms stay at 4 heights, so they need no time limit. A scheduled leader can never propose early into its term: after a TC it must propose at that height again.

## What remains

- **33 crashed.** The floor of the certificate stage is one delay to the farthest voter and three between the farthest pair: 115 + 3 × 124 = 487 ms, against 529. The wait for a proposal is 172 ms, of which
  about 80 are half an interval and most of the rest is the way to the leader. Only fewer rounds, as under `two_chain`, can gain much.
- **200,000/s.** The block interval is 107 ms instead of 64. Both causes lie between a parent's QC and the vote. The median voter waits 10 to 20 ms for a lost batch, which it requests only once the proposal is released.
  The simulator then charges 10 to 20 ms for writing the block's batches, although the node writes most of them on arrival. Requesting an early proposal's missing batches from nearby peers was not tried.
- **One site at 200,000/s** was not worked on.
- **A window of proposals, hints inside votes, and the removal of a route or a hand-over** were not tried.

## Admission

Two overload tests failed after a change of the genesis document had changed every simulated chain id. Both misses were real, and depended on the leader schedule.

| Block, as a part of the window | Slow disks, requests/s in three seeds | Slow execution, p99 in three seeds |
|---|---|---|
| A sixth | 6,547 to 6,608 | |
| A fifth | | 446 to 499 |
| A quarter | 7,037 to 9,247 | 481 to 521 |
| A third | 9,604 to 10,388 | |
| A quarter, with 85% of the target delay | | 415 to 458 |
| A third, with 82% of the target delay | 9,432 to 10,266 in six seeds | 404 to 407 |

A block now holds a third, and the narrow window is 85% of the peak rate times the target delay. The tolerated delay is unchanged.

The next change of the chain ids failed two more tests. With three copiers, the window was still fully open when a leader listed 715 kB of copies, whose checks took 2 s. A block is now limited to what
backlogged checkers finish in half a target delay. Of five seeds, three refused orders without that limit, two with a whole target delay, and one with a half or a quarter.
