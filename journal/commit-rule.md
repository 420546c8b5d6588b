# Three-chain against two-chain commits

Status: current.

Timeouts sign the height of their sender's highest QC, and a proposal after a TC must extend the highest of those. That was
added for liveness, so that a faulty validator cannot pass a TC to the next leader without the QC that goes with it. It is also
all that Jolteon's two-chain rule needs, so the two rules differ in one function, `find_block_to_commit`, and the simulator runs both.

100 validators on 34 eight-core machines, 2 ms round trips, 20,000 orders/s at one per signature, 2 million resting orders. One
run of 10 to 26 s each.

| Case | Three-chain p50 / p99, ms | Two-chain p50 / p99, ms |
|---|---|---|
| 250 ms blocks | 679 / 804 | 428 / 552 |
| 250 ms blocks, leaders killed and paused for 3 s | 682 / 1,109 (one kill, two pauses in 26 s) | 433 / 711 (two kills, one pause in 17 s) |
| 25 ms blocks | 120 / 205 | 94 / 149 |

Two-chain saves one block interval, under faults too. Its cost is slack: a vote needs the parent's execution header, so execution
has one interval instead of two. At 400,000 orders/s a block takes 180 to 320 ms to execute and hash, which fits two intervals but
not one. Two-chain's capacity was not measured.

Three-chain stays the default because Furrow is specified as chained HotStuff. `commit_rule = "two_chain"` in the genesis selects the other.
