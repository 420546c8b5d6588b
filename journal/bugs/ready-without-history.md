# A node was ready while it lacked its peers' history

**Found by** the independent, model-run storage test. It replaced four disks in turn, as the guide said, and a committed fill was then on no disk.

**Cause.** Backfill was invisible. No status field or metric showed missing heights until no peer had them.

**Fix.** `/readyz` fails with `backfilling`, `/v1/status` has `missing_height_count`, and the guide waits for both. The hard part is when to stop waiting,
because heights can be gone everywhere, and faulty peers can claim or deny them. Peers now say which missing heights they hold, and
`HistorySources` applies the conditions of docs/sync.md.

| Rejected | Why |
|---|---|
| Wait until nothing is missing | A height that everyone has pruned keeps every new node unready. |
| Give up after a 3 s stall, as before | Random requests can miss the only holder among 99 peers, and a slow link looks like a loss. |
| Believe only claims of more than f peers | One archive validator is a normal set-up. |
| One timeout for all unconfirmed claims | False claims use it up before the honest holder's turn. Each peer has its own budget instead. |

No rule can both wait for a sole holder that is down and not wait for a faulty peer that is silent. The node is then ready after 5 s, still shows the
count, and downloads the heights when that peer returns.

**Tests.** `HistoryTest.NodeIsCompleteOnlyWithTheHistoryOfItsPeers`, `NodeIsIncompleteUntilAQuorumHasAnswered`, `NodeIsIncompleteWhileFreeSpaceIsShort`,
`FalseClaimDelaysCompletionOnceAndBriefly` and `LargeClusterHistoryTest.OnlyHolderIsFoundAmongFalseClaims`.

**Cost.** A node with an empty disk is ready only after its backfill: 100 minutes for a day of history at 20,000 orders/s and the default rate. If heights are lost
everywhere, each peer that claims them falsely delays readiness by about 5 s after a start.
