# A refused cancel stalled its session

Status: current.

`known_overload_stalls_sessions` showed it on four validators with links of 1 MB/s: of 336,000 orders, 19,075 were skipped or expired, and the committed ones had a p99 of 7.2 s.

There were three causes.

| Cause | Fix | Test |
|---|---|---|
| Admission refused a cancel and accepted the requests whose `after` named it. They filled the window and were skipped | The gateway, the mempool and a follower's forwarder each remember which numbers of a session they refused, and refuse what waits for those | `SessionAdmissionTest`, `AdmissionPolicyTest.RefusesTheRequestThatWaitsForARefusedOne`, `SlowUplinkTest.FullWindowAdmits...` |
| With that alone, a busy open-loop session would never recover: each new request waits for one in flight that is about to be refused | It waits for those answers, as a session that retries does, and continues at the same validator | `ClientTest.OpenLoopSessionPauses...`, `ClientTest.OpenLoopSessionContinues...` |
| The C++ client's measured timeout followed the least loaded validators, so it moved accepted requests away from a busier one. The next refused part of the copies, and the rest overtook the originals | For 3 s after an `overloaded`, bulk traffic leaves an endpoint that still commits only at the fixed timeout | `ClientTest.BulkTrafficStaysAtASlowEndpoint...` |

A record lasts 1 s from its last new number, and at most 5 s. With a fixed second, requests that waited longer for their signature check outlived it, and 38,502 of 720,000 were skipped; afterwards 942 of 500,000.

A record belongs to one connection or address, so forging or replaying a session's requests affects no other client. The time for which the load generator holds a request still counts as its latency.

At first the gateway knew a connection by its memory address, which later connections reuse. `closed_connection_gets_other_session_refused` used that to get 42 of another trader's 217 cancels refused.
It now uses the connection's unique key and its forwarded address (`AdmissionPolicyTest.LaterConnectionDoesNotInherit...`).

The first two fixes alone left a p99 of 5.4 s; [the window](../two-admission-windows.md) was the larger cause.

## The second attempt

On 100 validators the committed orders still had a p99 of 2.5 to 5.5 s, and 0.4 to 0.8% of the accepted ones were skipped. The gateways' histograms put nearly every commit within 1 s, or 2.5 s on starved machines, so the tail was the client's.
The guess that leaders list batches out of order was wrong: a log of each such listing stayed empty during a run with 89,315 skips. In a log of each move, every burst of skips followed a move of accepted requests,
by the fixed timeout or after 200 ms of silence. Those two rules had ignored the overload. The next validators refused part of the copies, and the session was held while it tried one after another.

Under overload, an endpoint that still commits now keeps its accepted requests. The fixed timeout needs the commit of a later request *of that endpoint*, or twice its time. A slow or silent endpoint is still demoted, so that new routes avoid it.
Before, that was impossible under overload: a refusal ranked an endpoint as low as a demotion did. `ClientTest.NewRoutesAvoidASlowEndpoint...` checks the demotion; no test has the fixed timeout's new rule.

Seven validators on five busy cores had blocks of 256 KiB every 90 ms, and one was stopped for three quarters of the time. The load was 26,000 orders/s for 8 s.

| Client | Committed | Skipped | Resends | p50 / p99, ms |
|---|---|---|---|---|
| Before, two runs | 144,050; 147,191 | 1,269; 5 | 5,485; 1,410 | 1,113 / 3,320; 662 / 2,390 |
| After, three runs | 137,655; 147,213; 143,815 | 0 | 0 | 796 / 1,856; 719 / 1,588; 1,156 / 1,844 |

`known_overload_stalls_sessions` still fails: seven runs had a p99 of 3.6 to 5.3 s, and once 11.3 s, which was not traced. They skipped 0 to 902 orders. In the five traced runs, most slow orders were sent once,
and waited up to 8 s at the busiest validator, whose links are saturated. That tail is the node's. Three such networks at once on five cores collapsed, with a p99 of 13 to 18 s; the earlier client was not run that way.

## Cost

While any record exists, the mempool decodes each submitted request. A successor is refused needlessly if its predecessor executed through another validator while the record lasts.
After `cancel_inherits_refusal_of_committed_request` showed that for `disk_full`, the gateway checks its committed state first, except for `overloaded` (`RequestDoesNotInheritTheRefusalOfACommittedOne`).
An endpoint that claims an overload and commits some requests can hold a bulk client's others for 6 s instead of the measured timeout. One that is paused during an overload holds them for 3 s.
