# Changes of markets and keys

Status: current. [docs/exchange-rules.md](../docs/exchange-rules.md#changes) has the rules. The options below were compared by reasoning, and only the chosen ones were built.

## Where the configuration lives

The executor read one immutable `ExchangeConfig` in about 60 places. A change must survive discarded blocks and snapshots, and readers of older states run on other threads.

| Option | Verdict |
|---|---|
| The executor looks up each block's epoch | A shadow block above an uncommitted closing block has no known epoch, and a restore would depend on the order of two messages |
| A hashed record for each market's parameters | Each proof of a position would need another page, and keys and symbols need further tables |
| **The encoded configuration in hashed pages, with a decoded cache** | Chosen. A block compares one digest. The hot path reads the same vector as before, and a chain without changes has no such page |

The closing block only stores the update, and its child applies it. So a state has the configuration of the epoch that certifies it, and a client needs no epoch that the certificate has not already made it fetch.
A client that skips verification would never notice an epoch and would compute wrong margins, so it still verifies the certificate of a state.

The batch checker classified oracle and bridge requests by the genesis keys, before their block was known. It now only marks candidates, and the block's order checks the key.

## Margins

Solvency rests on steps of half the maintenance margin, each after a pass. A higher margin allows larger steps, so the pass starts again before the next one. The new margin may not exceed the old initial margin, which is the
largest rise that liquidates no freshly opened position. The accrued premium is clamped, because funding must also stay below half of a lowered margin.

## Halts and delistings

Freezing a halted market's prices was rejected: losing accounts could withdraw against the frozen price, and the resumption would be a gap. So prices and liquidations continue, and a halt for a faulty oracle goes with the removal of its key.

A delisting reuses the settlement of stale markets. It starts at the market's sampling turn, so it needs no queue, and it freezes the price, so a settlement that spans blocks has one price.
Resting orders stay during the notice, because reduce-only takers need them and cannot raise the open interest.

## k of m bridge keys

| Option | Verdict |
|---|---|
| One request with k signatures | The executor's thread would verify signatures, and the holders need a channel among themselves |
| A table of pending deposits | One stolen key could fill it |
| **Each key sends today's `deposit_once`, and has its own 65,536 approvals** | Chosen. Existing programs work, a key evicts only its own approvals, and no index needs a rebuild |

## Checks

`GovernedFlow` proposes a change in 40% of its blocks. The reference model agreed on 500 seeds, with discarded forks and restored snapshots. The checker's model follows changes on a running chain.

## Not built

A halt by f + 1 operators, and changes of the exchange's limits and resource prices, which size its tables.
