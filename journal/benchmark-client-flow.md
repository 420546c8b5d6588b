# The benchmarks send what clients send

In release 0.4.0 both clients sent ordered nonces, which made the executor take 5.7 µs per action instead of 2.2. No benchmark sent them, so none showed it.
The default flow now has sessions, trade keys, post-only orders and replaces, and `--plain-flow` keeps the earlier one.

## Cost

`execution_benchmark` with `actions:20000/per_request:1/orders:2000000/hot_percent:0/interval_ms:100/threads:1`, in CPU nanoseconds per action, without signature checks. The three
cases ran at the same time, in three rounds, on three cores of a saturated 32-vCPU virtual machine with 4% stolen time. That doubles 0.4.0's figure of a quiet machine, so compare within a round.

| Build | Flow | Executor | Hasher |
|---|---|---|---|
| 0.4.0 | Plain | 3598, 3487, 3864 | 570, 569, 583 |
| Rules 5 | Plain | 3646, 3928, 3407 | 873, 910, 839 |
| Rules 5 | Client | 5663, 6523, 6021 | 951, 1040, 1011 |

The client flow costs the executor 55 to 77% more. That is not profiled. A first measurement gave 14 to 24%, but its block factory sent neither sessions nor trade keys, which `BlockFactoryTest` now checks.
A case covers 22 s of block time, so it omits the removal of session records, which starts after 60 s.

## Choices

| Question | Choice | Alternative |
|---|---|---|
| `after` depends on results, but requests are signed 20 to 40 ms ahead | Name the account's latest recent cancel. The client signs again if that has failed. | Signing on the sending thread would add its time to each burst's latency. Not tried. |
| Which accounts have trade keys | The makers and the busiest hundredth | All would add a million signatures to the preload. Not tried. |
| Which orders are post-only | The standing ones | With the short-lived ones too, 16% of the actions were rejected instead of 6%, and fills per order fell from 0.18 to 0.07. The generator does not read the book. |
| A timeout for each session, as in a client that retries | No | One overload run with it had 12,920 expired or skipped orders, and three without it 0 to 20. It shared its cores with another benchmark. |

Sessions cost more under overload. Four validators and the generator on three cores got 400,000 orders/s for 3 s, 20 per signature. In three runs the client flow resent 8,404, 27,332 and 41,220
requests, and its committed orders had a p99 of 4.4, 6.5 and 6.9 s. One run of the plain flow resent 4, with 3.9 s. The generator itself lagged by 2 to 4 s in each.
