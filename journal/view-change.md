# Changing leaders when every honest vote is needed

Status: partly superseded by [overdue-batches](overdue-batches.md).

Suspicions, the timer and the schedule are as described. Voters now also refuse a block that omits an overdue batch.

## Problem

On four sites with round trips of 70 to 215 ms, 33 validators that withheld their votes and certificates stopped all commits. The
simulator ([adversary.md](adversary.md)) showed why. The central site's nearest quorum was 80 ms away and included the liars, so its
timer allowed 740 ms for three rounds that each needed the farthest honest vote. Its validators timed out before the third block. A timeout
is binding, so that block got 49 of the 66 votes that it needed, in every term. The timer could grow only after a commit or after 34 failed terms.

The rule that f + 1 timeouts make everyone join had a second fault: one honest timeout and f faulty ones demoted an honest leader.

## Options

| Option | Result |
|---|---|
| Make timeouts non-binding and rely on the three-chain lock alone | Not built. The two-chain rule and the start-up rule both need them binding. |
| Only lengthen the timer | Not enough: one early timer, of a paused or restarted validator, still ends a term. |
| An unsigned suspicion first, and a timeout once a quorum suspects | Chosen. It adds one exchange of small messages to a view change. |
| Time the round by the nearest quorum; or by the farthest peer | The farthest, up to 250 ms. Nothing that a voter sees separates a distant honest peer from a slow faulty one, so one liar can give a LAN the timers of a global network. |
| Restart the timer at each QC; at each commit; or give the term a budget | A budget: an allowance per height and one reserve per term. A restart lets a faulty leader spend the whole slack four times. |

With suspicions and the new timer, 100 validators on that network at 20,000 orders/s had a longest gap of 3.0 s between order commits, and
committed 99.95% of the orders (one run of 30 s).

## Runs of faulty leaders

A failed term costs about 1.5 s on that network, so three in a row pass 5 s. In a random permutation with 33 faulty validators, that happens about
twice before all of them are demoted.

The first idea was to fall back to the last successful leader after a TC. It fails, because the next leader would then depend on whether the term
ended by a QC or by a TC. A faulty leader can obtain both and reveal the QC late, which splits the votes and blames an honest validator. The schedule
instead repeats a recent leader in every second term, unconditionally. Leaders that always fail then never come twice in a row. Leaders that behave once
and fail in the repeat still can.

## Faults in the first version

The simulator found the first four, a unit test the fifth, and a review of the code the last three.

| Fault | Fix |
|---|---|
| Nobody answered a suspicion at a lower height, so a faulty leader could keep 33 honest validators without certificates, or split the suspicions over two heights. | About 12 random peers answer it. |
| A faulty successor formed a term's last QC first and showed it to half of the validators. | The previous leader broadcasts it if the height stays open. |
| A hidden QC changed the demotions, and a validator was blamed for a term that it never knew it led. | After a term's first block, only its proposer is blamed. |
| Without the f + 1 rule, each term in which a restarted validator abstained ran the whole timer. | The reserve is skipped when fewer than a quorum can vote. |
| A single slow round set the estimate of the round time. | It needs 12 samples. |
| A relay could remove the inline batch, which is not signed. The complete copies were then dropped as duplicates. | Later copies complete the first. |
| The relay fallback waited for the measured round time, which silent relays raised with each round. | The wait has its own limit. |
| A predecessor that hid its last block cost its successor three fetches in sequence. | The successor broadcasts the QC, so that the fetches overlap. |

## What this left open

A leader that committed empty blocks as late as the timer allowed was not demoted. If a liar also inflates its round trip, such a term lasts 2.9 s, and two in
a row delay orders by more than 5 s. Voters would have to refuse blocks that omit an overdue batch with an availability certificate. [A later entry](overdue-batches.md) does so with reports.

## A block that only some voters refuse

Validators start to require an overdue batch at slightly different times. When half of them refused a censoring block, no QC could form, and the
others waited 1.1 s for their timers. A suspicion now says whether its sender refused the block, and more than f refusals make everyone suspect. With 16
simulated validators on four sites, the p99 under censorship fell from 3,850 to 3,246 ms.

## Details at release 0.5.0

### Repeating suspicions and timeouts

Both messages are logged, counted, broadcast, repeated, and sent again on every new link. A stale message is answered with the highest
certificates, and a validator that hears a suspicion at a greater height asks for them. If a leader's first proposal is late, each
validator sends it the certificates that open its height. After a TC, small blocks go out unpaced until one QC commits again.

### A needed validator that is syncing

A halted chain may need a validator that is still syncing. After two block intervals without a commit, that validator fetches the uncommitted
blocks and up to 4 MiB of their batches, so that it can vote as soon as sync ends.

### Health states

Consensus publishes one health state, from its links and certificates alone. The first that applies counts.

| State | Meaning |
|---|---|
| `no_quorum` | This validator and its connected peers are fewer than a quorum. |
| `recovering` | The start-up query has not finished. |
| `stalled` | No certificate has formed for two of the most remote validator's view timeouts, or none has committed a block for about 5 s. |
| `uncertain` | A certificate is overdue. It may be a faulty leader or a loss of quorum. |
| `healthy` | None of these. |
