# Testing the rules, not only their implementation

Status: partly superseded by [stepped-marks](stepped-marks.md).

The search remains. The rules no longer have bankrupt accounts, so it now asserts that no equity is negative, in place of the property
chosen below.

## Problem

Release 0.1.0 agreed with two reference models on every event, and a trader could still deposit $100,000 and withdraw
$239,464. The models followed the same faulty rules, and the conservation check counted negative collateral as money.

## Options

| Option | Result |
|---|---|
| A scripted test for each known exploit | Kept, but it finds nothing new. |
| Assert only that a colluding group has no profit at constant prices | Kept. It says nothing once a price moves, and five of the seven planted faults need a move. |
| Assert for each block that the sum of positive equities, plus what deleveraging took, minus net deposits, rises only at a change of a mark price | Chosen. It needs no choice of group, and reports the block that creates a loss instead of the later one that collects it. |

The accounts know no margin rule. Each order and withdrawal is a series of halving sizes, so the exchange itself finds the
largest amount that it allows. The same search therefore ran on both sets of rules. Shadow layers make a greedy search cheap:
up to four plans execute as forks at each height, and all are audited.

On the old rules, all six market conditions failed within seven blocks of the first seed. Five did so at the price band, and
one with a riskless profit. On the first version of the new rules, 3,000 seeds of 80 blocks under each condition found
nothing. Each of the seven planted faults is found within the default 40 seeds.

The checker's ledger applies the solvency part to a real chain. Forced to judge blocks of the old rules, it reported exactly
the withdrawal of $239,464, with a fund of $29,334 for deficits of $168,823.

## What was wrong at first

- The property needs three exceptions. The fund pays a bounded slippage for an account that is already bankrupt, funding can
  finish off an account that a price move left with almost nothing, and a deleveraging charge is rounded up for each lot.
- At constant prices the search reached no liquidation until it got a step that sets the funding premium and a higher cap on
  the funding rate.
- The properties concern money, not time. The first price band cancelled every resting order that the mark price had left
  behind. That passed them all, but after a 20% drop with 2 million resting orders, takers cancelled a million of them, commits
  paused for 1.8 s, and 10% and 13% of the orders of two runs were refused. Only the full liquidation scenario showed it. With
  the band on incoming orders alone, none was refused.

## Replaying a file in order

Blocks now run cancels and post-only orders first, which would change the fills of a recorded file. Waiting for a commit at
each change of account would take 72,789 commits for the Bitstamp sample. `furrow replay` instead ends each request with a
rejected withdrawal, which puts all of them in the last phase. The sample takes 16 s and gives 284 of 284 recorded fills.
