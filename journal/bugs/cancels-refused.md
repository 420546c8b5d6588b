# A nearly full disk or an overload refused cancels

Status: current.

Three tests showed it on real processes. In `nearly_full_disk_refuses_trigger_cancel`, every node refused the cancel of a stop-loss, which then fired. In `nearly_full_disk_blocks_cancels`, the refused cancel of
a filled order held back its session's cancel of an open one; a revocation did the same. In `one_account_takes_cancel_reserve`, a market maker within its 32 KiB/s got 27 to 68% of another trader's cancels refused.

There were two causes. The gateway gave priority only to a cancel whose target it found among the resting orders. And the mempool's reserve was one bucket, which the first request could put into a debt of many seconds.
The small clients' reserve was the same. Reading also showed that a stolen trade key could use up the limits that its owner's revocation needs.

[risk-reducing-requests.md](../risk-reducing-requests.md) has the rule that replaces both, and its cost. `PriorityTest.PassesANearlyFullDisk`, `PriorityTest.TradeKeyCannotUseUpTheOwnersReserve`,
`AdmissionTest.NoSignerTakesAnothersShareOfTheCancelReserve` and `FairReserveTest` check it.

## The first fix was incomplete

| Test | Showed | Cause | Fix | Checked by |
|---|---|---|---|---|
| `unmatched_cancels_exhaust_disk_reserve` | 8 accounts without orders wrote 4.5 MiB/s to nearly full disks, until every cancel was refused | Only each account had a limit | One reserve for all such cancels, also a small client's. A refusal asks for a retry after 1 s, not 10 s | `AdmissionTest.NearlyFullDiskBoundsTheBytes...`, `PriorityTest.RanksASmallClientsUnmatchedCancelLower...` |
| `many_signers_take_cancel_reserve` | 63% of a trader's cancels were refused | Shares were for signers, which cost nothing | Shares for addresses, then for accounts | `AdmissionTest.ManySignersTakeNeither...`, `FairReserveTest.AddressWithManySenders...` |
| `large_request_never_fits_small_client_reserve` | 22 to 44% of requests of 9 KB were refused | The least capacity was 8 KiB | It is twice the largest request | `AdmissionWindowTest.SmallClientsLargestRequestFits...` |

Two rules for the senders within an address failed `FairReserveTest`: both let a sender take all that its address could, which left its neighbours nothing.
