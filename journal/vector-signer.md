# The load generator's vector signer

`furrow bench` signed each request with libsodium, at about 18 µs, and derived each new account's key at the same cost. The target is 8 µs for a request in all, so that 8 cores offer and verify 1,000,000 a second.

The generator now signs each millisecond's requests together, in the lanes of the verifier's AVX-512 or AVX2 kernel, and derives keys in groups of 16. Keys and signatures equal libsodium's. Table look-ups depend on the key, so only the public test keys use it.

## Measurement

One run each, of 4 s: four validators and the generator on three saturated cores, over loopback, with the default client flow, one order per request and 100,000 resting orders. All 134,211 requests committed with verified proofs.

| Signer | Lanes | Generator's CPU per request | Send lag p99 | Resends |
|---|---|---|---|---|
| libsodium | 2 | 26 µs | 1,272 ms | 0 |
| AVX-512 | 1 | 12 µs | 57 ms | 24,440 |

The target is missed. A quarter of the samples are in the signing thread, about 3 µs a request, and the rest in the client thread. Its top entries are `find_version` (12%), `count_request_actions` (6%), SHA-256 (5%), `add_request`, `submit_request`
and `find_predecessor` (5% each). All but the hash do little arithmetic, so cache misses are the likely cause, and prefetching a frame's requests is the next step. The AVX2 kernel's speed was not measured.

With 100,000 requests/s on one lane and nine shared cores, the generator made 5.5 million resends and 30% of the requests committed. The cause was not examined, so a lane still takes 15,000 requests/s by default.

## Pinning

In a prototype with 25 validators on eight cores at 20,000 orders/s, one core for each validator lowered the median latency of three runs from 260, 90 and 89 ms to 167, 68 and 72 ms. `--pin-cores` itself was not timed.
It is off by default, because a pinned leader cannot use idle cores.
