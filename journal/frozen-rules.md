# Freezing the released rules

## Problem

Version 3 was 20 `is_version3` branches in the live exchange, and versions 1 and 2 used its containers. No hashed record could gain a field, which proofs of state
and a new executor both need.

## Decision

`src/migration/v4` is release 0.4.0's exchange in the namespace `furrow::frozen`, and `v2` holds versions 1 and 2 on its containers. A test pins their file hashes.

| Question | Choice | Why |
|---|---|---|
| Actions, events and parameters | Copied | A new alternative of `Action` would break the frozen visitors. The copy also is not recompiled when the API changes. |
| Identifiers, prices and quantities | Shared | Logical records then need no conversion. |
| The state store | Shared | Snapshots and sync keep their format. The digests guard it. |
| The block executor and replay filter | Rewritten serially, in 140 lines, on version 2's request log | A verbatim copy is about 1,200 lines of windows and threads, and includes the live messages. An old block now executes on one thread; that cost was not measured. |
| Queries | The copy's own reader, converted by member name | New members of an answer keep their defaults. |

The conversion from version 4 keeps more than earlier ones did: a lagging mark price, the stale time, the allowance and each position's renewal. Setting the
mark price to the oracle price, as before, could have made equities negative and charged the fund. An order that a cancel-all covers but has not removed gets a
good-till time in the past. Dropping it would have left a book built from events with an order that never ends.

## Evidence

The copy gives release 0.4.0's headers on 200 random histories of versions 3 and 4, and on 40 that start in version 2.

Two branches of version 3 escaped the random histories, so a scripted crash now reaches them, with a digest from release 0.3.0. Its first two forms still missed the
cost of a liquidation: at 20 liquidations a block, four units each never add up to one more. At 100 a block, disabling either branch changes the digest.
