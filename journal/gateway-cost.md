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

A third attempt kept partial spans a 64th of the commit delay apart, and at most 5 ms. At 10,000 own orders/s with 100 ms blocks, both builds ran at the same
time on a machine with a load average of 40 to 120. The gateway's threads and the mempool took 17.1, 19.7, 13.6, 24.0, 20.1 and 12.4 µs per offered order
without it, and 18.3, 18.4, 13.4, 25.6, 17.9 and 11.2 with it. Spans grow by themselves when processors are short, so it was removed too.

Not tried: prefetching a span's accounts before admission.

## Reads of archived blocks

A read of one archived block decodes up to 1.5 MiB, which the read budget did not count, so one page of an account's fills could decode over 100 runs. A
read now reports the bytes of each run that was not cached, and they count half as much as the block's own results. That weight is an estimate. A page
of fills thus decodes about three full runs, and any query at most 22.
