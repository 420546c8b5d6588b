# Serving state proofs

**Problem.** A verified query should be one request, and a node should serve 10,000 a second. The state changes every 5 ms, so a proof against the latest header nearly always comes
with 67 new signatures, which take a Python client about 3 ms. A large account's proof has several parts, which must share one height.

| Decision | Rejected, without being built |
|---|---|
| The client names a header that it has verified, and the node retains each used state for 1 s. | Proving only against periodic checkpoints delays a query after the client's own order by up to their interval. |
| Further parts come from a retained prover. | A retained state costs about 1 kB for each later action. |
| A `state` stream is a separate subscription, on checkpoints that all connections share. | A state proof inside each event frame is impossible while a stream reads the history. |
| Proof queries need no [poll](quorum-polls.md). | The client checks the proof's age anyway. |

**Throughput.** `bench/gateway/measure_proof_rate.py` offered 10,000 proofs a second of 7 to 10 KiB, open-loop over loopback, for 8 s. Four validators at 1,000 orders/s with 200,000 resting orders
and default settings, the load generator and the client shared three cores with other jobs, with 0.4 to 1% stolen time. Each row is three windows of one run; the two builds did not alternate.

| Jobs per query thread | Proofs/s | Latency p50, ms | Cores: I/O thread; query threads | Order p50 and p99, ms | The same without queries |
|---|---|---|---|---|---|
| 1 | 3,600 to 4,900 | 4,500 to 7,600 | 0.28 to 0.34; 0.14 to 0.19 | 22 to 25; 54 to 107 | 21 to 22; 27 to 64 |
| 16 small ones | 6,400, 9,500 and 10,000 | 1,545, 327 and 1.1 | 0.33 to 0.41; 0.16 to 0.21 | 20 to 26; 29 to 233 | 19 to 20; 25 to 44 |

With one job, each proof waited for two thread wakeups while the gateway's threads were mostly idle. At 20,000 orders/s the three cores were saturated before any query, and a run on 13 cores
had 18% stolen time and an order p50 of 180 ms without queries; it served 2,500 to 3,300 proofs a second of 14 to 28 KiB. Those figures measured the lack of cores.

**On 32 idle cores** at 20,000 orders/s, the same code served all 10,000 proofs a second, of 12 to 17 KiB. In three alternating windows the orders' p99 was 41, 37 and 31 ms without
them, and 65, 36 and 29 with them. A proof takes about 55 µs of the I/O thread, whose profile is flat, and 50 µs of a query thread.
