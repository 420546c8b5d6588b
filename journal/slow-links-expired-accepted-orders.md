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
