# Shorter runs of failed terms

Status: current.

## Problem

Of 100,000 seeds, 118 exceeded the 5 s limit and were put down to faulty leaders in a row, and two failed. I read the traces of 17 misses. Few had
several different faulty leaders in a row.

## Causes

| Cause | Change | Misses afterwards |
|---|---|---|
| In a small network, one faulty validator led up to three adjacent terms, because its demotion needs a QC. | An odd term's leader differs from both neighbors'. | 1 in 12,000 seeds of four validators |
| With f = 1, the two terms in which a restarted validator abstained grew the timer. | Growth starts after f + 2 expired terms. | |
| A leader without a proposal kept the time that its round would have needed. | It is suspected one round time earlier. | 12 in 30,000, and 1 failure |
| Faulty voters stretched both terms in which a needed validator abstained, by voting just before each expiry: 8 of 10 misses that I then read. | Answers to the start-up query bound the terms in which a forgotten signature can lie, which usually leaves one. | 1 in 40,000 |

The last two counts ran only those of the seeds that have at most 13 validators, a faulty one, and long or inflated round trips. All 17 traces were of that kind.

## Rejected

| Option | Why |
|---|---|
| After a timeout, give the next odd term to the last leader that committed | A faulty leader can hide its last QC, so that validators disagree on that term's leader, and then get the honest candidate demoted. |
| A shorter timer in a term in which some validator abstains | A false timeout would take the reserve from every honest leader. |
| Judge the abstention by the first quorum − 1 answers | One liar among them would keep it at two terms. Later answers now shorten it too. |

## The two failures

*An honest leader was demoted.* Its predecessor sent one distant voter another block in every round, and its rounds were shorter than that voter's round trip. The
voter accepted only the response to its latest request, so it discarded every one, and then had eight blocks to fetch and execute within the honest term. It now
accepts the responses to earlier requests, and executes the committed part of an incomplete branch.

A leader that sent the voter nothing at all, and filled its blocks with actions, still got its successor demoted: the voter started 300 ms of execution when the others
had finished theirs. A term's reserve now includes the previous term's measured execution and its transfer time. An estimate from the action count would have given faulty
leaders several times as much.

*A needed disk had 5.8 s of syncs queued at the heal.* I first suspected the log, but that merges all waiting records into one fsync. The snapshot writer had been stalled,
and then sealed its whole backlog of segments in one step, with three fsyncs each. The simulated disk queues all of a step's operations at once, so the vote waited for them
all; a real thread has one outstanding at a time. The writer now seals one segment per step.

## A second run of all seeds

| Failure | Change |
|---|---|
| Several validators restarted. The first one's timeout made the others abstain for two terms again. | An abstaining validator only announces that it refuses its vote, and signs a timeout with the quorum. |
| Waits for validity claims counted as execution, and the larger reserve outlasted the stall timeout. | The action count caps that time, and the stall timeout includes it. |
| A validator noticed 0.7 s after a peer's restart that the link was dead, and refused orders. | The simulator lacked TCP's reset of a half-open connection. |
| A needed validator was 25 heights behind in execution when the stable phase began. | The catch-up check now covers that backlog. |

## Left open

Seed 2 of `wide_area` with 16 validators has four different faulty leaders in a row. Each failed term is now about 0.2 s shorter, and the
seed passes on some builds. On others three failed terms take 3.9 s, and the honest leader's three rounds another 1.3 s. No schedule excludes such a run, so that scenario now counts it as a miss, like the others. Suspecting a leader
two round times early would save 0.5 s, but would demote an honest one that needs two attempts to fetch a hidden parent.
