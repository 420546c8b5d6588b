# Accepted orders expired in bulk behind slow links

**Found by** independent, model-run tests of 0.3.0, without a reproduction. In the simulator, four validators get 10,000 orders/s with a lifetime of 3 s, and all uplinks then slow down for 20 s. One seed each:

| Uplinks | Expired before | After |
|---|---|---|
| 250 kB/s, a quarter of the load | 26,800, and almost nothing committed for 10 s | 0 |
| 100 kB/s | 31,400, including every order that was accepted after the first 2 s | 6,100, all but 129 from the first second |

**Cause.** A late request can mean a faulty leader, so the window first admitted a second of the usual load: 3 MB, whatever the links. A batch that expired left the window while it was still queued in the uplink,
so the window reopened and the queue never emptied.

**Fix.** The validator measures its uplink directly, with a probe behind its batches, and refuses orders while the probe is late. No leader can delay that, and f peers cannot withhold enough answers.
Overdue reports cannot replace it, because on 100 validators they have room for about one batch of each author.

**Failed attempt.** A probe first had one round beyond its 500 ms. An independent, model-run test stepped one validator to 20,000 orders/s at a round trip of 250 ms, and TCP's slow start got 10,400 orders refused. It now has six.

**Tests.** `OverloadTest.AcceptedOrdersCommitWhenLinksFallToAQuarterOfTheLoad`. `...ATenthOfTheLoad` has the remaining case as an expected failure: the orders of the 0.8 s before the first late probe can still expire.

**Cost.** While one of its batches is overdue, a validator exchanges two small messages with each peer every 200 ms, or 600 ms on 100 validators. The probe also waits for the peers' mempool threads, so a starved host refuses sooner.

**No order commits for up to 15 s.** When links of real processes fall to 100 kB/s at 20,000 orders/s, the longest gap is 4 to 15 s. The first second's orders take the links about as long, and a block's batches queue behind them.
Not serving its own batches while the uplink is saturated changed nothing in the simulator. A saturated validator now sends no requests for attested batches, which lowered the later expiries of the 100 kB/s case
from 1,168 to 701 over eight seeds. The gap remains, because a lane cannot reorder or drop what it has queued. `OrdersCommitWithinFiveSecondsWhenLinksFallToAFortiethOfTheLoad` is the expected failure.
