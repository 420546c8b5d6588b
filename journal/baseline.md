# The baseline

Status: superseded by [responsive-rounds](responsive-rounds.md).

These are the first measurements, at a fixed cadence of 250 ms.

Commit c48b03f is the first that meets the end-to-end goals on 100 validators: at 20,000 orders/s with 10 orders per
signature and 2 million resting orders, at least 99.9% committed, 3.9 blocks/s, a p99 of at most 1.5 s and at most 1 GiB per
validator. The optimizations of release 0.1.0 were measured against it.

## One machine

```sh
furrow bench --validators 100 --rate 20000 --orders-per-request 10 --resting-orders 2000000 --duration-s 60
```

Both hosts are 32-core AMD EPYC virtual machines. Every order committed in every run, at 3.98 blocks/s.

| Host | Commit | p50 (ms) | p99 (ms) | Peak memory (MiB) | Cores, all validators |
|---|---|---|---|---|---|
| With AVX-512 IFMA, shared with other jobs | c48b03f | 706 | 882 | 448 | 11.9 |
| Without it, otherwise idle | c48b03f | 769, 747, 736 | 1055, 926, 896 | 438, 432, 431 | 29.8, 29.1, 27.7 |
| The same | 7137af1 | 758, 733, 735 | 1037, 884, 889 | 426, 425, 423 | 29.8, 27.4, 27.5 |

The six runs of the last two rows alternated. The median p99 fell from 926 to 889 ms, which is less than the baseline's
range of 159 ms, and both commits got faster from the first run to the last. These runs show no gain.

## 34 machines

100 validators on 34 eight-core machines with 2 ms round trips, at commit 980fd00, a few commits earlier. Single runs.

| Orders/s offered | Orders per signature | Result |
|---|---|---|
| 20,000 for 60 s | 10 | p50 673 ms, p99 797 ms, 483 MiB |
| 20,000 for 20 s | 1 | p50 679 ms, p99 804 ms, 502 MiB |
| 400,000 | 10 | 5.5% refused; p99 of the committed orders 1,250 ms |
| 200,000 | 1 | 17.7% refused |
| 400,000 | 1 | Collapsed to 1,700 orders/s |
