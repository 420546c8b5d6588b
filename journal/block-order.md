# The order of requests within a block

Status: current.

## The problem

Requests ran in the order of the leader's batches, smallest batch first. A taker that was sent 20 ms after ten cancels, through
another validator, won 56 of 56 times. Orders and withdrawals also saw the previous block's mark price.

## The rule

A block runs in four phases: prices and deposits, cancels, passive requests, and the rest. A request inherits the latest phase
of its account's earlier requests. Otherwise a cancel would overtake the order that it names, and a cancel-all would miss it.

Inheritance by account key alone would be an attack. Anyone can sign a taker request that names a maker as its owner, and any
validator can repeat one of the maker's old requests. Either would push the maker's cancels behind the takers. So only a new,
authorized request delays later ones. That takes a lookup in the state, which is made only when a later request of the account
has an earlier phase.

| Question | Options | Choice |
|---|---|---|
| A replacement's phase | Always last; a new post-only action; the kind of the replaced order | The replaced order's kind, so existing makers get the priority without a change. It costs a second decoding and a lookup |
| A request that the exchange skips | Record it in the request log and undo that; record after execution | After execution. A run of requests ends before a possible duplicate, because the first copy may be skipped |
| The bound on a block's results | Bytes; events | Events. Bytes are known only after a run is encoded, which would make the run length a consensus rule |

## Cost

A block can no longer start on its first batches while the last are being checked.

`execution_benchmark` ran the released executor and this one, both with the released trading rules, side by side three times on
a busy 32-core machine: 5,000 actions per 250 ms block and 2 million resting orders. The figures are the executor's CPU time in
nanoseconds per action.

| Actions per request | Batch order | Phases |
|---|---|---|
| 1 | 1,564, 1,677, 1,654 | 1,651, 1,635, 1,834 |
| 10 | 1,161, 1,210, 1,261 | 1,001, 843, 1,192 |

The unchanged hasher varied by 20% between the same runs, so the cost is below what this measurement resolves.
