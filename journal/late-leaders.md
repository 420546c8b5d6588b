# No term waits for a leader that is already late

Status: current.

## Problem

On 100 validators in one site, of which about a tenth lacked processor time, rounds of over 50 ms took 31 to 36% of the time. Nearly all of it was at a change of term. A starved validator learns of its term too late to
[hand it over](hand-over-before-a-term.md), and it is not silent, because it repeats its latest vote each second. One that was hundreds of blocks behind ended its term with its own timeout after 370 to 860 ms, and again in the repeat.

## Options

| Option | Verdict |
|---|---|
| The leader after next broadcasts one vote, and a quorum takes its term if that is late | Prototyped on 34 machines: long rounds fell from 36% to 5% of the time. Rejected. A faulty leader that hides its blocks from the next leaders makes all their votes late, so it could lead for ever. It also missed terms whose predecessor had named a successor, and leaders that ran at that moment and paused again. |
| Take the terms of validators that sign no recent QC | Rejected on paper. The leader chooses a QC's signers, and 33 fast liars push 33 honest validators out. |
| Judge by the heartbeats' round trips | Rejected on paper. No third party can move them, but a busy link has one sample in 1.5 s, and a pause lasts 0.1 to 1 s. |
| `CertificateQuery` as a probe, which release 0.5.0 answers | Rejected on paper. The answers are 450 kB for the leader, and 67 signatures for each receiver. |
| A validator counts itself as slow after missing two votes in a row | Built; the same results as the next row. Replaced, because faulty leaders could make every honest validator hand over. |
| **The leader announces its choice six heights ahead. Others probe it, and it answers f + 1 probes. It counts itself as slow for 5 s after a late wakeup.** | Chosen. |

The announcement of a ready leader is a `HandOver` that names the leader itself. A probe was one too, [which was a bug](bugs/probe-was-a-hand-over.md). No voting rule changed. Release 0.5.0 answers no probe, so probes start with rules version 6.

**Why liars cannot take a timely leader's term.** A quorum has f + 1 honest signers, each of which probed the leader a round time before it signed. The leader answers the last of those probes at the latest, whatever it knows of the chain. So one of them
has the answer unless the leader needs more than a round time to answer. Liars cannot trigger an early answer, because they have only f probes.

Four smaller rules close the prototype's gaps:

- A leader does not hand over within its term while the next leader has named a successor or owes an answer, because a term names only one.
- A leader that cannot name a successor, as during a suspension, gives no answer if it is far behind, or has paused and missed its last four votes. A quorum then takes its term.
- The present leader waits up to 20 ms if it has some signatures, but neither a quorum's nor an answer. An answer that had reached only some validators otherwise left the term with the late leader.
- If the term starts nevertheless, a leader that still owes its answer is suspected after three round times, at least 50 ms. That wait includes its present round trip, because a view change demotes it.

Wide-area networks have no probes. A round there is about as long as a typical pause, and distant leaders announce already. They gain only the rule on late wakeups: on three sites with 4 of 31 validators under `steal`, long rounds
fell from 15.8 and 10.2% of the time to 9.3 and 8.0%. Such a validator also announces six terms ahead instead of two, so that its next pause ends first.
By itself that lowered p99 from 321, 233 and 280 ms to 238, 216 and 252 in three seeds. Probes would need a lead of about twelve pipelined heights, by when most pauses are over, and were not built.

A leader that stops in mid-term without any earlier sign still costs the view timer, about 250 ms. Probing it would save at most half of that, and would demote honest leaders for pauses of 100 ms, which frees faulty ones. Not built.

## Results

`furrow-sim latency --network one_site --spare-slow-hosts --starvation P`, 20,000 orders/s, one run each. Cells are p50 / p99 in ms, and the share of the time in rounds over 50 ms.

| Validators, starved | Pattern | Before | After |
|---|---|---|---|
| 100, 12; bursts of four times the rate | `steal` | 42 / 330, 19.6% | 41 / 83, 0% |
| | `backlog` | 42 / 150, 1.9% | 41 / 83, 0% |
| | `quota` | 41 / 87, 0.9% | 41 / 84, 0% |
| 16, 2; no bursts | `steal` | 27 / 291, 12.4% | 26 / 30, 0% |
| | `quota` | 27 / 118, 3.8% | 26 / 31, 0% |

The p99 of 83 ms is that of the bursts. The rule on late wakeups changed nothing on 100 validators, where a starved validator's share of the QCs stays low. On 16 it removed one view change in 120 s, and the longest latency fell from 335 to 99 ms.

On 100 validators on 34 machines, with the daily load and 12 validators limited to a quarter of a core (one run each, on different machines, and the second build has other changes too):

| | p50 / p99 | Longest gap between commits | Rounds over 50 ms | Of those, at a new leader |
|---|---|---|---|---|
| Before | 148 / 905 ms | 912 ms | 31% of the time | 30 points |
| After | 116 / 360 ms | 67 ms | 3.1% | 0.3 |

The rest are rounds with large or broadcast payloads, and all of the slowest 1% of the orders took the broadcast route.

Ten processes on four cores of a machine with a load average of 100, two of them sharing a core with eight busy loops, showed no gain. In three alternating pairs, p99 was 122, 77 and 86 ms before, and 106, 84 and 146 after.
The old build had no gap over 50 ms there, so the runs had no late leader to remove. They were not repeated on a quiet machine.

With ten liars of 31, two seeds each:

| `--behaviors` | p99 before | p99 after | Liars' blocks before | After |
|---|---|---|---|---|
| `excluded_leaders` | 162, 150 | 149, 204 | 48%, 54% | 54%, 57% |
| `excluded_leaders,stretched_terms` | 528, 726 | 515, 731 | 31%, 32% | 32%, 32% |
| `stretched_terms` | 472, 694 | 465, 456 | 23%, 27% | 18%, 26% |
| `partial_proposals,selective_votes` | 591, 612 | 634, 562 | 21%, 13% | 8%, 19% |

No quorum took an honest term in these runs. The liars' share exceeds a third in the first row, before and after, because simulated liars need no processor time and honest validators choose the fastest successors.

**Cost.** One message and one signature check for each validator in each term: 25 to 40 messages a second. A taken term adds up to 2 n messages, and a quorum's signatures in one proposal.

## Wrong guesses

- I expected the cgroup pattern to be the hard one. Its pauses of 60 to 90 ms mostly end before the term starts; longer pauses and backlogs are what costs.
- The first version announced only at one height. A QC with a demotion then changed the next leader to the present one, which took the probes for signatures that give it the term, and was demoted (`adversary` seed 7000034). Each QC now triggers the decision.
- The first version added the least round trip since the link came up to both waits. After a route had become longer, that would have demoted a distant leader.
- At first, a pause alone made such a leader give no answer. It then lost its term seconds after it had recovered (`adversary` seed 7100382).
- On a wide-area network, the signatures for an absent leader's term can reach its predecessor before that one's own term. It took them for probes and named another successor, which replaced its own signature, so a bare quorum
  needed a view change (`SilentValidatorsCostLittleMoreThanCrashedOnes`). A validator now names a successor only for a term that it leads.
