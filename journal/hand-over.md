# Handing a term over

Status: partly superseded by [hand-over-before-a-term](hand-over-before-a-term.md).

## Problem

On 100 validators, every slow episode in the traces had one cause: a leader whose machine was slow just then took two to ten times as long
for each of its four rounds. Self-demotion did not help, because the slow machines change within minutes. It was also unsafe to provoke: one
author that gave a batch to the leader 20 ms before the others made 33 honest validators demote themselves within 6 s.

## Options

The prototypes ran on 34 machines at the daily load. Pairs are p50 / p99 in ms.

| Option | Result |
|---|---|
| Neither | 62 / 122, and 63 / 291 with three machines overloaded |
| A fixed list of ten fast leaders | 56 / 125, then 55 / 296 once one of them had become slow |
| Reed-Solomon stripes for large proposals | 54 / 94, and 63 / 205 overloaded. They added nothing to a hand-over. |
| A block names a successor for the rest of its term | 54 / 96, and 56 / 122 overloaded. Chosen. |

In the simulator, with 16 validators of which two send 50 ms late, the p99 falls from 194 to 68 ms. On four sites with round trips of 70 to
215 ms, the median falls from 646 to 534 ms, and the p99 stays at about 930.

## Who is to blame for a timeout

The first design made the successor accountable like any leader, with a fresh reserve. It fails on paper. A faulty leader names an honest
successor, hides the QC until the timeouts are signed, and then reveals it. The next block sees the same thing as when a successor stalls. The QC
heights in the TC do not separate the cases either: faulty signers can make both show 33 low heights and 34 high ones.

So nobody is demoted for a term that was handed over, and such a timeout suspends hand-overs instead. That also lets the successor inherit the
term's timer, so the longest term does not grow. The price is that two faulty validators can keep hand-overs off, for one stall per suspension.
The planted bug `successor_is_demoted` shows the attack.

## Where the state lives

Clients verify what votes sign, so that record cannot gain a field. Deriving the suspension from past blocks would need history that a restored
validator lacks. The successor therefore goes in the existing `proposer` field, and the list of demotions gets one entry for an index that no
validator has.

## Choosing the successor

The prototype took the validator that signed most QCs. On a wide-area network that does not find the central site, because two large sites both
sign nearly all. It would also hand terms to a fast liar that stretches them. Each validator now also times every leader's rounds.

A standing hand-over for a leader's next terms would save its slow first round too. It was built [later](hand-over-before-a-term.md), in another form.
