# A second released rules version

Status: current.

## The problem

Rules version 3 left two released versions to execute, and a chain may have passed through both. The design of
[the first upgrade](rules-upgrade.md) would have added a third complete exchange. It was also slow where nobody had measured: a
quiet chain of release 0.1.0 with 50,000 accounts and 14,400 blocks of price updates paused for 310 s, against 9 s for a restart. The old
margin scan revalued every account after each price change, and no snapshot followed the conversion, so each restart paid again.

## Where version 2 lives

| Option | Lines in `src/migration` | Verdict |
|---|---|---|
| Copy the released exchange | 2,100 + 6,100 | Rejected |
| Copy only its files that version 3 changes, and put the block executor behind an interface | About 5,500, estimated | Rejected: it keeps prefetchers for blocks that run once, and ties the executor to old rules |
| Write version 2 on version 1's generic index | Not built | Rejected: it keeps a second, slower set of containers |
| Write both on the current containers, with their common rules once | 3,500 | Chosen |

The hashed tables of accounts, orders and recorded cancels have had the same bytes in all three versions, and those of positions and
portfolios in the first two. Version 1 only gives two fields of an account another meaning. Its own code fell to 650 lines with its
genesis, and version 2 has 1,500. The two share one reader, whose order and book queries are the current exchange's. The price is
that a change to a container can change an old result. The digest tests report that.

The headers equal the releases' on 3,000 random histories of each version, and on 1,000 that start in version 1 and continue in
version 2. No history fills the request log, so version 2's congestion cost and reserves are only transcribed.

## Replay speed

CPU time of `furrow inspect state` on that quiet chain, with 18,000 blocks in all. Three alternating runs on a shared 32-core machine:

| Margin scan | CPU time |
|---|---|
| Release 0.1.0 | 0.8 to 0.9 s |
| A drift limit for each account | 2.2 to 2.9 s |
| Also a limit for each 64 accounts | 0.8 to 1.3 s |

The guess that one comparison for each account would be cheap enough was wrong: 900 million of them were half of the profile.

With four validators, that chain paused for 2.7 s on a restart of 0.1.0 and for 2.8 s on the upgrade. From 0.2.0 the pauses were 3.8
and 2.4 s. A further restart 5 s later took 0.7 s. Each is one run.

Version 2's premium scan visits up to 67,000 orders in a block, and its sums are hashed, so it cannot be skipped. A cache for each market
was rejected, because a change to any visited account can invalidate it. The scan now adds up level totals first, and visits orders
only where those reach the impact notional. That change was not timed by itself. A chain with 300,000 resting orders and 15 s of
swinging prices took 2.6 s of CPU to restart on release 0.2.0, 2.8 s to upgrade with its conversion, and 0.3 s to restart afterwards.
That was one run.

## Details at release 0.5.0

### The conversion and its code

The live exchange has only the current rules, and earlier ones are frozen copies. Versions 3 and 4 share one layout of the state. The first block of a
later layout converts its parent's state. The old rules export logical records of accounts, positions,
orders and executed requests, and the block's rules import them into a second store. The first store stays until such a block
commits, so a fork can still return to an old block. A snapshot's first page names its rules version, and the certified state
hash covers that page.

| Code | Job |
|---|---|
| `src/migration/v4` | Versions 3 and 4, with their own actions, events and parameters |
| `src/migration/v2` | Versions 1 and 2, on the containers of version 4 |
| `src/migration/records`, `import.cpp` | The logical records, and their import under the current rules |
| The rest of `src/migration` | `LegacyRules`, the only interface to the frozen code, and the conversion of a genesis |
| `src/validator/execution/upgrading_state.cpp` | Sends each block to its rules, and converts the state between them |
| `src/protocol/block.cpp` | The old encodings of a block, which its id depends on |
