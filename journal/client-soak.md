# An independent check of release 0.5.0

## Problem

The [checker](checker.md) judges the load generator's requests. Nothing compared what the Python and TypeScript clients report under
faults with the chain, and no fault run had partitions or repeated epoch changes. The trading page, the ccxt class and the operator's
steps had been tried only by their authors. A model that wrote none of the product did this check.

## Method

`tests/process/client_soak.py` runs traders of both libraries, the example bridge, a plain HTTP client and the load generator against
real validators and a follower. It draws from 17 faults: kills, pauses, partitions, old, empty and damaged disks, a disk of an earlier
epoch, key rotations and market changes. The bridge is killed after each. `furrow-liar` is among the clients' endpoints.

| Promise | Compared with the final chain's receipts |
|---|---|
| Results are final | Each result is a receipt at its height, and no failed request took effect |
| Sessions | Requests took effect once and in order, after every earlier cancel; no cancel removed a later order |
| State proofs | Each proven account, order list and book equals a replay of the events, and reflects the client's earlier results |
| Streams | Account and trade streams have every event once; an empty update hides none |
| Trigger orders | They fire only when due in an active market, and none stays due |
| Withdrawals, market data | The bridge paid the sum of the withdrawals; each node's ledgers sum to the collateral |
| Plain queries | No honest node denies a committed order or request, or ignores `latest`, `min_height` or the 3 s bound |

The checker's 20 promises run on the same chain. Nine alterations of a recorded run, such as a dropped frame or a lost cancel, were each reported.

## Result

The first three runs followed "docs: update the simulated latencies and the changelog", and the last "storage: derive a reported commit whose parent only the snapshot holds".
Each had three cores of a shared machine, and blocks at least 20 ms apart.

| Validators, liars | Seed | Duration | Background orders/s | Faults | Traders' requests: committed, failed, unknown | Longest resume, rejoin | Violations |
|---|---|---|---|---|---|---|---|
| 7, 1 | 101 | 240 s | 300 | 52 | 13,488, 1,619, 0 | 0.9 s, 1.8 s | 0 |
| 4, 0 | 102 | 200 s | 2,000 | 48 | 11,296, 1,240, 0 | 0.7 s, 2.1 s | 0 |
| 7, 2 | 103 | 120 s | 100 | 23 | 18,849, 2,790, 0 | 0.9 s, 0.5 s | 0 |
| 7, 1 | 104 | 200 s | 300 | 51 | 11,547, 1,417, 0 | 0.8 s, 2.0 s | 0 |

A killed process keeps the page cache, so these runs do not test a power loss. They also leave out clock steps, full disks, pruning, trade keys,
subaccounts and liquidations of the traders. Separate scripts found no fault in a rolling upgrade with a kill of all validators around the activation,
in restores of 110,000 orders and evicted deposit ids, or in leverage limits under a trade key.

## Findings

All are fixed. None came from the traders' records; most came from bad input and from following the manual.

| Found by | Bug |
|---|---|
| ccxt | A `null` address withdrew to the text "null". A post-only market order took liquidity. `editOrder` ignored the side and the symbol. A timeout of `NaN` disarmed the dead man's switch. `until`, `trigger` and members of exits were ignored |
| TypeScript client | One exit instead of a list placed the order without its stop-loss. A bare cursor started the stream at the current height |
| Trading page | A stop-loss for a part of a position looked like one for all of it |
| Subaccounts | A close reported "no position" and succeeded while an isolated position was open |
| Governance | Wrong addresses in a change halted the chain at the next restart, without a remedy. One wrong signer made a proposal unusable. A market could be listed without `max_open_interest` |
| The soak | A node summed book frames for a lone subscriber, which the checker forbids. A damaged index file was never rewritten |

The review of changed tests found one looser check, which is strict again: the simulator excused a stop for unsupported rules without an activation.
