# The Python client

Status: partly superseded by [client-failover](client-failover.md) and [order-lifetime](order-lifetime.md).

An order now expires after 3 s, and also fails on a temporary refusal.

## What a request can end as

The first design had a `refused` outcome, raised once `f + 1` validators had refused with a permanent code. It is unsound.
One of those validators can be faulty, keep the bytes and propose them later: after `expiry_too_late` the request becomes
valid by waiting, and after `unknown_account` by a deposit. Only the expiry ends that risk. So a refusal is progress
information, and the outcomes are a proof, `expired` from `f + 1` validators, or unknown. The cost was that a key without an
account failed after the request's lifetime, 20 s, and a genesis file of another chain after 50 s.

Being prompt and being final are separate properties, which the first design missed. `RequestRefusedError` is now raised once
`f + 1` validators give a permanent code, and it derives from `OutcomeUnknownError`, so it claims nothing unsound and existing
handlers catch it. The chain id is checked before anything is sent. `unknown_account` counts only after a second, because a
deposit and the first order are often in flight together.

## Where a stream resumes after a gap

The API page said to resume from the height after the last verified event. That loses events: a validator can prove some of
a block's pages and omit the last, and the gap shows only in a later block. The cursor therefore keeps the height *of* the
last verified event and skips known sequence numbers. The page is corrected, and `omit_last_page` tests it.

An omission of the latest events leaves no gap, so the account stream audits itself against the other endpoints. In the first
draft one endpoint's report forced a rewind. Review showed two faults: a lying endpoint could force rescans forever, and a
scan longer than the audit interval would restart forever. Now `f + 1` endpoints confirm the later event, and the audit waits
until the stream has passed the audited height.

## No unproven field steers a stream

The audit used to leave its verdict in a variable for the next frame to raise, and a `subscribed` frame cleared that variable. A
liar that sent one before each emptied frame hid an account's fills for good. The same kind of fault let a frame without a proof
move the stored cursor to 2^64, let `subscribed` choose where a trade stream starts, and let `retracted` frames reset the timeout.

Patching each frame type would have left the next one. Instead the client keeps one proven height, raised only by verified
certificates, and judges every stream against it from a timer that no frame can reset. The serving validator's `finality` frames
alone were not enough: they prove its heights, but a valid old proof looks like a halted chain. Comparing block times with the local
clock would make a skewed clock cause endless failover. So a monitor asks the other endpoints in random order, twice a second, and
fetches a proof when one claims more. Behind a half-speed link, the streams were 15 s behind after 30 s; they are now 0 to 0.75 s
behind. A book is no longer resumed from its cursor after a failover, because that carried a liar's levels to an honest validator.

A validator can still omit trades of a single market, or prices, and can serve a false book at true heights. No sequence number
or proof covers those.

## Checking 67 signatures

`measure_proofs.py`, 100 validators at 100 blocks a second, alternating, at a load average of 47 on 32 cores:

| | p50 ms | p99 ms | CPU ms per block |
|---|---|---|---|
| One thread | 5.58; 5.67; 3.57 | 10.9; 11.8; 18.3 | 5.43; 5.18; 3.80 |
| Three threads that take from one list | 3.64; 3.01; 2.41 | 22.1; 9.7; 9.3 | 6.14; 4.54; 4.21 |

The threads are kept. The p99 measures the machine's run queue, not the code. Checking only `f + 1` signatures would halve the work
but is unsound: one honest vote does not show that a certificate formed.

On 100 real validators at 20,000 orders/s, the result came 11, 31 and 48 ms after the binary frame at p99. A trace of the event loop
showed one full garbage collection of 40 ms. With `gc.freeze()` after start-up, p99 was 4.6, 5.0 and 5.4 ms. More threads did not help.
In runs of 6 s without other load, p50 / p99 was 3.4 / 5.5 ms on two threads, 2.7 / 4.6 to 5.4 on three, and 3.4 to 4.0 / 7.4 to 8.4 on six.

## Speed

`clients/python/benchmarks/measure_client.py`, 20,000 orders, four local validators with 50 ms blocks, on a 32-core machine
that other jobs kept at a load average of about 100. Old and new ran alternately, three times each.

The worst gap was the blocking client with one order per request: a fifth of the asyncio rate. Each submission made two
`run_coroutine_threadsafe` calls and waited for the first, so the two threads exchanged the interpreter lock for every
request. Now the caller appends to a list and wakes the event loop only if the list was empty.

| One order per request | Before | After |
|---|---|---|
| Blocking, orders/s | 2,156; 1,771; 2,478 | 5,964; 7,636; 6,547 |
| Blocking, CPU µs per order | 418; 591; 350 | 191; 127; 161 |
| asyncio, orders/s | 11,587; 10,652; 13,387 | 10,844; 10,684; 10,566 |

The asyncio difference is within this machine's noise: the new code later gave 10,640 to 14,070. The blocking client still
uses about twice the CPU of asyncio. The likely cause, not confirmed, is that libsodium calls release the interpreter lock.

For large requests the time per order was 3.0 µs to convert decimals, 4.0 µs to encode and 7.4 µs to decode the event; a
signature is 26 µs. An inline path for one-byte integers took decoding to 6.0 to 6.2 µs, and is kept. The same path for
encoding measured 4.0 µs against 3.9 to 4.2 µs, and was removed. Generating source code per record was not tried.

## Queries on 100 validators

Query time is linear in the answer's size: 1.4 ms for one order, 0.55 s for 50,000 open orders, 1.1 s for 20,000 proven
fills and 2.2 s for 70,000 stream events. The worst gap was in the number of validators instead. An absent order or an
account id needs `f + 1` answers, and they were fetched one after another, as were the timeouts of stalled endpoints.
`poll.py` now asks concurrently as many endpoints as the missing answers plus the failures so far. Asking all endpoints at
once would be faster after failures, but would make every query cost 100 requests.

The figures are from 100 mock endpoints on loopback that answer after 50 ms, with old and new run side by side three times.

| Query | Before | After |
|---|---|---|
| An absent order | 5.32 to 5.33 s | 0.36 to 0.38 s |
| The status, with the first 33 endpoints stalled | 99.1 s, beyond `query_timeout_s` | 15.1 s |
