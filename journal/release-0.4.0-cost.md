# Release 0.4.0 against 0.3.0

The two builds ran alternately, three times each, on one virtual machine with 32 cores (AMD EPYC), over loopback, with blocks at least 5 ms apart.
Each run is `furrow bench --warmup-s 2` with the row's options, for 12 to 15 s. Every order committed. The validators took about 3% more processor time in the first two rows, and 8% more in the third.

| Validators | Orders/s | Orders per signature | Resting orders | p50 / p99 of each run, 0.3.0 | 0.4.0 | Peak MiB, 0.3.0 | 0.4.0 |
|---|---|---|---|---|---|---|---|
| 4 | 20,000 | 1 | 2,000,000 | 22 / 32, 22 / 32, 22 / 30 | 22 / 31, 22 / 31, 23 / 34 | 635 to 641 | 689 to 693 |
| 25 | 20,000 | 1 | 200,000 | 28 / 65, 27 / 55, 27 / 61 | 29 / 75, 28 / 66, 28 / 68 | 185 to 187 | 193 to 195 |
| 4 | 300,000, steady | 10 | 2,000,000 | 24 / 31, 24 / 31, 24 / 31 | 24 / 32, 24 / 33, 24 / 34 | 750 to 767 | 844 to 852 |

Capacity fell by 10%. Four validators and the load generator shared four cores, at 600,000 orders/s for 8 s, with 20 per signature and 200,000 resting orders.
Release 0.3.0 committed 1.88 to 1.93 million orders, and 0.4.0 1.72 to 1.75 million.
