# Validators that flood

Status: current.

The simulator passed with 33 liars long before real machines did, because its network has no processor cost. All runs: 100
validators on 34 eight-core machines, 20,000 orders/s at one per signature, 2 million resting orders, 250 ms blocks, 33 running
`furrow-liar` with every behavior. One run each.

| Step | Commit | Committed | Longest gap between commits | Finding |
|---|---|---|---|---|
| First run, 25 s | 2fbaf57 | 100% | 2.2 s | p99 3.9 s. Within a minute more, answers to queries and block requests took 60 MB/s of each honest uplink, and hints that listed junk took 157 MB/s of the leader's downlink |
| Answers limited per peer; 48 hinted batches per author | 015eb29 | 44% | 30 s | Worse: the liar had gained a behavior, false validity claims, and each honest validator got 46,000 control messages a second |
| Message-rate limit per peer; the three mempool changes below; liars on machines of their own | 75f0ac2 | 100% | 3.1 s | p99 4.0 s |

The last step changed several things at once, so it does not show each one's gain. Liars that share a machine with honest
validators also saturate that machine's network stack, which no protocol rule can prevent.

## Mempool faults that the runs exposed

- **Deferral caught honest authors.** A restarted or overloaded validator fetches batches of every author, and recorded them all as withholding.
  A deferred author got one batch per block but seals two, so its backlog never drained: with only 15 liars, p50 was 3.9 s and 8%
  of the orders expired. Excusing authors after a new link was tried and dropped, because a review showed that one faulty leader
  can invent batches in anyone's name, and that a withholding author could excuse itself. Withheld batches now count per proposer, and
  deferral needs more than f of them. The limit is in bytes.
- **A quorum of hints is every honest validator** when the liars hint falsely, so one honest validator that missed a batch
  blocked it. An overdue batch now needs f / 3 fewer holders.
- **The admission window was nearly the pool's capacity**, so honest batches were dropped. The pool is now 96 MiB and the
  window at most five eighths of it.
