# Certificates of retired keys

Status: current.

## Problem

A certificate was checked with the keys of the epoch of the height that it claims. A quorum of retired keys could therefore sign any header below the
trusted epoch: a withdrawal of 1,000,000, a result for a request that no validator had seen, or a whole chain for a new follower. A trusted epoch only had to
be reached. Old results must still verify: a bridge resumes from its cursor, and a request can be in flight across a boundary.

## Options

| Option | Result |
|---|---|
| Reject every certificate of an ended epoch | Every listing would make all earlier fills and withdrawals unverifiable |
| Bound an old header's time by the closing block's | It stops forged current states, but not a forged old withdrawal |
| f + 1 endpoints confirm the header | Constant time, but no proof, and a client with one endpoint could read no history |
| A Merkle accumulator of headers in the state | Logarithmic proofs. It needs a new state layout, and covers no block of a released chain |
| Follow `previous_header_hash` upwards from the old header | Nothing is authentic until the end, so a timeout loses all progress and a false endpoint can waste it |
| **Follow it downwards from a header of current keys** | Chosen. Each page is authentic on arrival, so any endpoint resumes at the last checkpoint |

The chain is needed if a signer's key was retired before the trusted epoch, or if at most f signers still have their keys. So listings, upgrades and moves cost nothing,
and without a trusted epoch so do the first 33 replacements among 100 validators. Of f + 1 current signers one is correct, so the header is not invented. But one correct vote is no commit:
with leaked keys, f faulty validators could complete the certificate of an abandoned block. So that rule is not enough below a trusted epoch, which promises that retired keys forge nothing.

The cost is linear in the distance to the last replacement, once for each client. On 4 validators that shared three loaded cores with the client, a page of 4,096 headers
has 1.4 MB and takes the node 50 to 80 ms. A distance of 192,000 blocks took TypeScript 12.6 s, and Python under 8 s; further blocks nearby took 4 to 90 ms.
An idle chain has 345,600 blocks a day. A query that needs more than its timeout fails, and the next one continues. A stream retries by itself, but in Python it stalls the
other streams of its connection meanwhile. An accumulator is the remedy if that matters.

## Wrong guesses

- **That the closing block's header anchors its epoch.** The epoch id is the id of the block, and only the retired keys sign the header. Clients therefore start from the first
  certificate above the last replacement, and take the root height from the block. A node starts from the closing headers, because its `epochs_file` is trusted as a whole. That
  also lets it reach the boundary while the new epoch has no commit.
- **That the epoch id determines the keys.** A block names its parent block, but not its epoch. Retired keys can sign a history that omits their own replacement and ends with the true
  closing block, and then sign *in* the trusted epoch. The change's signatures do not help, since a sole operator's change can be left out unnoticed. No check of that id alone can
  exclude this, short of every block since the genesis. So there is a `history_id`, which hashes all epoch ids. Redefining `epoch_id` would have broken clients of 0.5.0. An epoch id is still
  accepted if f + 1 endpoints prove the same history.
- **That an unopposed history is good enough for an epoch id.** The correct endpoints only had to be unreachable for a second.
- **That every retired signer should demand the chain.** Retention deletes headers, so one replacement made an archive's whole history below a gap unverifiable. Below a trusted epoch that remains so.
- **That the history id covers an `epochs_file`.** It covers no closing header, and the node takes those as checkpoints. Linking them all needs headers that are long pruned, so
  `governance epochs` first asks for f + 1 equal answers.

Each endpoint's history stays apart until one is adopted, so a false proof disables nothing. Equal epochs are verified once.

## The node

A node with an `epochs_file` applies and backfills a block of retired keys only after the same downward pass, through the existing `HeadersRequest`, so peers of 0.5.0 serve it. It takes
no such snapshot, and is `syncing` below the trusted epoch. It downloads those headers up to three times. A node without the file is unchanged: there the pass would add no
promise, and a range that every peer has lost would keep it from backfilling anything older. No node reports a peer's receipt that a retired key has signed.
