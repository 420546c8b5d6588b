# A forward step of the clocks

Status: current.

## Problem

A quorum's clocks were stepped forward by an hour for 11 s. The chain's time followed, and never goes back, so every later order expired
for about an hour.

## Options

| Option | Verdict |
|---|---|
| Let block time go back | Rejected. A request that was reported as expired could execute, and so could one whose id the replay filter has dropped. |
| Limit how far one block advances the time | Rejected. After a real outage the time must jump, and only a validator that kept running can tell the two apart. |
| Ignore a step that the monotonic clock does not show | Chosen |

A clock that was wrong from the start must be correctable, so only a reading that a QC has confirmed is defended, and only against a step
of over four times the permitted skew. A suspended machine looks like a step. One validator follows as soon as its peers certify a block. If all were
suspended, as on a laptop, they follow after five minutes or a restart. A wrong step that lasts longer than that still moves the chain.
