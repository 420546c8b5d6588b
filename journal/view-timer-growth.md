# Keeping a grown view timeout

Status: superseded by [view-change](view-change.md).

The decay chosen below is gone. The timer's reserve now grows to five times its base, and stays there until a term completes without
needing it.

## Problem

A fault run with 100 validators, 10 of them lying, on a 32-core machine at a load average near 400 committed only twice in
175 s. The likely cause is that the rounds after a view change took longer than the 500 ms timeout. The timeout grows only after f = 33 expired terms,
and the first commit reset it, so each commit cost about 65 terms and 87 s.

## Options

Simulator figures are for seeds 1 to 4,000, which have 4,132 heals with lying validators.

| Option | Heals over 5 s; slowest | Note |
|---|---|---|
| Reset at each commit (before) | 0; 4,140 ms | Collapses again after each commit |
| Keep the growth, and decay it by a step every 16 commits | 1; 5,730 ms | After a heal, faulty leaders get the long timeout |
| The same, but a view change that commits within the base timeout ends the growth | 0; 4,140 ms | Chosen then |
| Grow before f terms have expired | Not built | Faulty leaders alone could then grow it, which weakens the 5 s bound |

## Effect

There is one noisy run of each version, so the gain is indicative. 16 validators ran at nice 19 on one core beside six busy loops,
on a shared machine, and were sampled every 10 s. The committed height was within 3 of the current height in 1 of 6 samples
before the change and in 4 of 6 after it.

An earlier form of the chosen option also ended the growth on a commit whose term had already timed out. With 100 validators on
one core it did no better than the old code: both committed once in 120 s. The final form was not run at that size.

## What this left open

The first stall still lasted f + 1 terms or more, and a network whose view change needed more than three times the base timeout
did not commit at all.
