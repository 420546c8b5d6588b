# The gateway's processor time

Status: current.

**Problem.** At 1,000,000 orders/s on 100 validators, a gateway has 10,000 orders a second of its own, and sees the results of all the others.

## Other validators' orders

With any stream subscriber, the gateway decoded every event. `gateway_benchmark` gave these times per order, on a machine with a load average
over 100:

| Step | Before | After |
|---|---|---|
| Search a block for tracked requests, once as a shadow block and once committed | 14, 18 ns | Unchanged |
| Filter it for 100 account streams | 154, 192 ns | 82 ns |
| Filter it for 10,000 account streams | 166, 239 ns | 53 ns |

Decoding alone took 90 to 130 ns, so the change reads only the account and the market of an order's event, and skips its other fields
eight bytes at a time. It also replaced a `std::function` over a node-based map by a flat set; the two were not measured apart. An index
from execution would remove the rest, but would cost the executor thread, which is the limit of the whole node.

## Its own orders: two attempts that gained nothing

A profile at 10,000 own orders/s had 44% of the I/O thread in system calls and wakeups. Commit acbcf1b therefore limited signature checks to
1,000 spans a second, with up to eight on the I/O thread, which removed two thread hops, and limited that thread to 3,000 wakeups a second.
`bench/gateway/measure-cpu` on an idle 32-core virtual machine, alternating, in ms of CPU per second for all gateway threads:

| Build | 200 own and 20,000 other orders/s, 100 streams | 10,000 own orders/s |
|---|---|---|
| Before | 104, 123, 126 | 456, 521, 498 |
| Event skipping and the limit on checks | 114, 124, 120 | 523, 521, 519 |
| Also the limit on wakeups | 105, 122, 109 | 449, 511, 510 |

Latency did not change either, so both limits were removed again. A second profile was flat: about a quarter signature checks, 30% the kernel,
a tenth reads of the state, and no other function above 3%. The likely cause is cache misses in per-account data, which batches of
ten do not reduce. On the cluster the gateway's threads take 0.04 cores at the daily load and 0.09 at 200,000 orders/s.

Not tried: prefetching a span's accounts before admission, and spans of several milliseconds.
