# A validator with two of three links slow refuses its clients' orders

Status: open. The first report, of about half refused, left no script, so its case may differ from these.

In the simulator, the links from one of four validators to two others slow down under load:

| Those links | Its clients' orders |
|---|---|
| 100 kB/s at 400 orders/s, or 250 kB/s at 4,000 | None refused |
| 50 kB/s at 1,000 orders/s | All refused while it lasts |
| The round trip grows from 3 to 400 ms | None refused |
| To 600 ms | 43% refused between seconds 4 and 14 |
| To 800 ms | All refused for 19 s |
| 800 ms before the load starts | None refused |

**Cause.** The uplink counts as saturated unless f + 1 peers answer a probe within 500 ms and six unloaded rounds, so one fast link is not enough.
A grown distance enters that timeout slowly: while the validator is congested, its unloaded round trip rises by an eighth a second, and its own refusals count as congestion.

| Option | Result |
|---|---|
| Add the unloaded round trip to the timeout | No gain, because the rounds already include it |
| Add the heartbeats' present round trip | Not built. On a real slow link that includes the queue which the probe must detect, and the simulator does not model this |
| Accept fewer replies | Not built. A faulty peer could then hide a saturated uplink |

**Tests.** `TwoSlowLinksTest` has both causes as expected failures. It asserts that no accepted order is lost, that the fast peer refuses none, and that the refusals end: 26 s after the round trip grew, or 6 s after the bandwidth returned.
