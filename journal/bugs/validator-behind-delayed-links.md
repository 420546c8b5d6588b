# A validator behind delayed links presented an old state as current

Status: the fix is superseded by [quorum-polls](../quorum-polls.md).

**Found by** an independent, model-run test of the gateway. It raised the delay of all links of one validator by 200 ms each second. The validator answered state queries while it was 3.7 to 4.2 s behind.

**Cause.** `get_state_refusal` ignored the age of a validator's block while certificates kept arriving, because a fast clock or a slow commit also makes blocks old. Sync misses the lag too, because the peers' heights arrive as late as their blocks.

**Fix.** The network reports how many links are delayed, and the gateway counts those as absent. A faulty peer therefore gains nothing over closing its link.
The measure is the round trip of the latest heartbeat plus the time since its arrival, which bounds that heartbeat's age without a common clock.

**Rejected.** A limit on the smoothed round trip: it takes a quarter of a rise every 1.5 s, so it is several seconds late.

**Two insufficient versions.** The first had only that rule, and served a lag of 3.2 s under load: blocks that it knew of took long to fetch before its links counted as delayed.
The second added the round trip to the known lag, but only for an old block, and served 3.4 s on a clock that was 1.9 s slow.

Four validators on one shared machine, with a packet-level link emulator, one or two runs each. The figure is the longest time for which another validator had had a later block when a query was answered.

| One-way delay added each second | Before | After |
|---|---|---|
| 200 ms, idle | 4.3 s | 1.4 s |
| 200 ms, idle, clock 1.9 s slow | 4.3 s | 2.1 s |
| 800 ms inbound, idle | 5.0 s | 2.5 s |
| 500 ms inbound, 1,000 orders/s | 6.3 s | 2.6 s |

No query was answered `syncing` at a round trip of 240 to 250 ms with a clock 1.95 s off, 2% loss, 5,000 orders/s, or one or two validators down, nor with one link delayed by 5 s.

The next independent test saw a lag of 4.3 s with a `max_round_trip_ms` of 2,000, so that parameter now counts for at most 350 ms.

**Cost.** Round trips of over 1.25 s to more than f validators get some queries refused although the state is under 3 s behind. At a round trip of 250 ms, a known lag is refused from 2 or 2.5 s instead of 3 s.

**Limit.** While over f validators, itself included, seem timely, a validator judges its block's age by its own clock. Faulty peers can seem timely, so with them a slow clock hides up to 2 s more.

**Tests.** `LaggingValidatorTest.RefusesStateQueriesWhileAllItsLinksDelayCommits`, `CountsADelayedLinkAsNoLink` and `AddsTheDelayOfItsLinksToAKnownLag`;
`LinkMonitorTest.ALinkIsDelayedWhileItsLatestHeartbeatMayBeOld`.
