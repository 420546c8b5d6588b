# A follower collapsed after a flood

Status: current.

`follower_collapses_after_flood` sent a follower twice what its uplink carried, for 10 s. It then changed its upstream every 3 s, and 7 to 60% of another trader's orders committed within 5 s.

The forwarder queued up to 16 MiB, took that backlog for the upstream's silence, and resent it behind itself.

`ForwardingWindow` now limits the unanswered bytes to those answered in the last 500 ms, once all answers of 100 ms have taken longer than that. Answers in order to 256 KiB restart the answer timeout,
so the backlog from before the first late answer causes no failover either. `ForwarderTest.BacklogOnASlowUplinkCausesNoFailover` and `SlowUplinkTest` check it.

| Option | Result |
|---|---|
| Refuse while the oldest forwarding is late | Not built. An upstream holds its answers during a view change, which would refuse the daily load |
| A window from `network.uplink_bytes_per_s` | Not built. It does nothing with the default on a slow link |
| Higher ranks may exceed the window by 64 KiB | 9 of the trader's 150 orders were refused while the first backlog drained |
| **Each higher rank may have 64 KiB of its own** | Chosen |

The first version counted the distance as a queue. `distant_follower_refuses_steady_load` found that a follower with a round trip of 560 ms refused 55% of 100 orders a second, because each round trip shrank the window.
The limit is now at least the unloaded round trip plus 250 ms. That round trip is the shortest answer time since the last small forwarding that waited for no other (`ForwardingWindowTest`).

## A round trip that grows under load

`follower_refuses_load_after_round_trip_grows` found 55% refused after a change from 100 to 600 ms, because under a steady load every forwarding waits for another. Letting the minimum expire was not built: under a flood every answer includes
the queue, so each expiry would raise the limit by 250 ms.

After a second of late answers, the window now refuses large clients' orders until none is unanswered, and then admits one. Its answer is the unloaded round trip, and ends the limit if it is late too.
Of 1,500 orders in `ForwardingWindowTest.SteadyLoadIsNotRefusedAfterTheRoundTripGrows`:

| Version | Refused |
|---|---|
| Before | 665 |
| A drain after 2 s, and the window grows again by itself | 394 |
| **A drain after 1 s, and a late measurement ends the limit** | 142 |

Drains are 10 s apart, and each idles a flooded link for two round trips: 1.8% of its throughput at 100 ms (`DrainsDoNotRaiseTheDelayOfAFloodedSlowLink`).
The higher ranks are not drained, which would refuse cancels. If they have over 16 KiB unanswered, nothing is measured, so the bug remains there (`HighLoadOfSmallClientsIsNotRefusedAfterTheRoundTripGrows`).

## Cost

A delay of 500 ms counts against the upstream in the review of deliveries, so a flooded follower still changes its upstream about once in 10 s, and resends one window. A flood of k times the link first queues for about k × 0.6 s.
Small clients share their 64 KiB.
