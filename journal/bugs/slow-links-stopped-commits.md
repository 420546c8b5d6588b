# A sudden loss of bandwidth stopped commits

Status: fixed in the simulator; partly open on real links.

## Problem

`OverloadTest.OrdersCommitWithinFiveSecondsWhenLinksFallToAFortiethOfTheLoad` showed no commit for up to 19 s. On four real validators at 8,000 orders/s, links of 25 kB/s gave a gap of 16 s,
and one needed voter at 100 kB/s gave 10.6 s, with expired orders.

I expected the admission window to be the cause. The traces showed four others:

1. Each voter forwarded the late proposal, with its inline batch, four times a second, and the votes queued behind the copies.
2. Entry validators kept sending inline requests to the stalled leader, and then broadcast them too.
3. Leaders listed batches that still queued in an uplink. The fetches queued behind those batches and doubled them.
4. The 0.9 s of orders that were accepted before the first refusal took the links 32 s, although they expired after 10.

## Fix

These steps are cumulative. The figures are the longest gaps of five or ten seeds.

| Step | Gap, s |
|---|---|
| Before | Up to 19 |
| No inline requests once a proposal is 50 ms late. With a queue in its uplink, a leader lists only what a quorum holds and 4 KiB of inline requests; unlisted batches are not served, and overdue reports are 1 s apart. Only the first repair has the inline batch | 6 to 7 |
| No repair has the inline batch | 6 to 7, but the chain resumes after 1.4 s instead of 4.7 |
| Overdue requests go in batches of 32 KiB | 6. The gap moves from the start to the end of the run, where the links carry expired batches |
| While an uplink probe is delayed, batches wait at their author. Each late probe releases 64 KiB, a timely one all, and an expired batch is never sent | 2 to 4 in 15 seeds |

On real links, on a saturated machine, the needed voter's case now has no expired order and about eight blocks a second. Its test orders still see a gap of 5.8 to 9.4 s, because new ones are refused while the backlog drains.
With every link at 25 kB/s the gap is 7 to 12 s, and some orders expire. That link buffers three packets, and rounds took seconds while the bulk lane was busy. Losses on the control lane are the likely cause, which was not confirmed.

## Tests and cost

That test passes on its original seeds. `SlowUplinkTest` and `InlineRouteTest.SendsNoFurtherRequestsToALeaderWhoseProposalIsLate` cover the mempool's rules.

A voter from which a leader hid its proposal now fetches the inline batch, which takes 25 ms and a round trip. After a round of 50 to 170 ms, the later requests reach the leader one round later.
With links at a quarter of the load and a lifetime of 3 s, 1 to 9% of the first accepted orders expired in three seeds, against none without the waiting batches.
A leader whose uplink is saturated can be refused for omitting a batch that faulty validators reported only to the voters.
