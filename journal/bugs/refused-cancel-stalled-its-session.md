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

The first two fixes alone left a p99 of 5.4 s; [the window](../two-admission-windows.md) was the larger cause.

## Cost

While any record exists, the mempool decodes each submitted request. A successor is refused needlessly if its predecessor executed through another validator while the record lasts.
An endpoint that claims an overload and commits some requests can hold a bulk client's others for 3 s instead of the measured timeout.
