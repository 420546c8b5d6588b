# How a node catches up

Status: partly superseded by [snapshot-deltas](snapshot-deltas.md).

## Problem

A restarted validator must catch up at 10 times the chain's speed from peers of which 33 may lie or stall. A block can have 24 MiB
and a message 4 MiB. Peers hold certificates for different heights, and snapshots of different heights.

## Blocks

| Option | Verdict |
|---|---|
| Whole blocks as byte ranges, one peer per block | Not built. A lie shows only after up to 24 MiB, and sizes are a peer's claim, so the window cannot be enforced. |
| Headers and blocks in one response, then batches | Not built. A run of blocks without a certificate, each with 4,096 batch references, can exceed one message, and that range could then never be downloaded. |
| Headers, then summaries, then batches | Chosen. Every response is verified on arrival and every size is certified before it is requested. It costs one more round trip. |

One certificate per block would take 67 signature checks: 3.7 ms with libsodium, or 1.5 cores at 10 times a 25 ms chain. Servers
therefore merge up to 16 blocks under one certificate.

Peers are chosen at random, and a request is repeated elsewhere after 3 times the median response time. Ranking peers by measured
speed was considered and dropped: a liar can be fast until it is chosen, whereas a random choice gives it a third of the requests
until its first failure. `tests/validator/sync` runs 13 kinds of faulty peer, 33 at a time.

Measured with 4 validators on a shared 32-core machine, 2 million resting orders and 20,000 orders/s, after a pause of 30 s: 2.6 to
2.9 s with 250 ms blocks, and 1.8, 3.1, 3.5 and 6.3 s with 25 ms blocks. The 6.3 s run suggested a limit in the sequential header
stage. The scheduler's statistics for the next runs showed otherwise: sync's thread used 0.06 to 0.07 s of CPU, and the executor used
1.2 to 1.5 s and waited up to 1.7 s for a core. Execution is the limit.

## Snapshots

| Option | Verdict |
|---|---|
| Serve stored snapshots, which all validators write at the same heights | Not built. All would write 100 MB at the same moment, and the snapshot would be a whole interval old. |
| Serve stored snapshots at staggered heights | Not built. Each height would have one source. |
| Peers pin the state of a commit that the requester names, in memory | Chosen, but block time [now selects the commit](#pins-that-faulty-peers-cannot-occupy). No disk I/O, every peer is a source, and the snapshot is about a second old when the download starts. |

From an empty disk with 1 million accounts and 2 million resting orders: 2.8 and 3.5 s with 4 validators, and 10 s with 100 on a
machine at a load average above 200, where the download took 3 to 4 s and the rest went to rebuilding indexes and applying blocks.

## What went wrong

- The first peer to connect after a start decided alone that a snapshot was needed and became its only source. The simulator found
  it. The poll now waits for a quorum of links, and peers that connect later are asked too.
- A node restored its stored snapshot, found it too old, and downloaded another: 5.4 s and a peak of 896 MiB, against 3.5 s and
  534 MiB from an empty disk. It now waits up to 500 ms for the poll before it restores the stored one.
- A validator whose execution lagged would download blocks that execution already had, adding load to an overloaded node. This was
  found by reading the code, and its gain was not measured. Consensus now tells sync which commits it has submitted.

## Start-up after a power loss

On 100 validators the first commit came 5.5 s after the processes started. To divide that time, four validators with 1 million
accounts and 2 million resting orders were killed and restarted with a cold page cache, on one shared machine: 0.2 s for the scan of
120 MB of unsealed segments, 1.3 s for the snapshot and its indexes, and 2.7 s for the replay. The executor was busy for 4.0 of
those 4.2 s, so the length of the replay matters most.

| Option | Verdict |
|---|---|
| `snapshot_interval_bytes` of 16 MiB instead of 128 | Chosen. At 20,000 orders/s, 128 MiB gave a snapshot every 90 s with one order per request, and about every 5 minutes with ten. Both now reach the 45 s period, which still caps the writes, at 2.2 MB/s for a 101 MB snapshot. |
| Read the stored snapshot during the gap poll, and hold back only its last chunk | Chosen. The poll takes its whole 500 ms when all validators start together and no quorum is linked yet. |
| Read only the prefix of each results record after the scan has verified it | Chosen. The second read and the decoding were redundant. The gain was not measured alone. |
| Smaller segments, or a new segment at each snapshot | Not built. Either shortens the scan by about 0.3 s, but triples the sealed segments, which cost 0.1 ms each at every start. |

## Pins that faulty peers cannot occupy

A server held two pins, at heights that requesters named. Faulty peers took both, at different heights on each server, so theirs was the
only height with many offers. They then served one chunk every 4 s, and a catch-up of 5 s took 40 to 80 s.

| Option | Verdict |
|---|---|
| A pin for each peer | Not built. 33 peers could retain 33 copies of the state. |
| Standing pins at agreed heights | Not built. Every validator would pay up to two copies of the state all the time. |
| Requesters probe other offers and switch to the fastest | Not built. A probe cannot be verified without restoring a second snapshot, so a liar wins it with garbage. |
| Pins on demand, but only at the first commit of a period of block time | Chosen. Honest servers agree whatever else is asked of them. It adds 1 s of waiting on average, against 0.25 to 0.5 s. |

A bounded number of pins cannot give every requester a fresh, long-lived one. So every pin lasts 8 s, which is enough on a fast link, and
two may grow older. A slow requester that loses its pin waits for the start of a minute, or of ten. Those pins have priority, and there is
only one of each, so faulty peers can share them but not take them.

## Slow links

A 19 MB snapshot over 5 Mbit/s never finished: 12 chunks shared the link, none arrived within the 5 s stall timeout, and pins that were idle
for 5 s expired. Longer timeouts alone were not enough, as a test with a shared link and 100 peers showed in three steps.

- Each overdue request went to another peer, which slowed the link further. With a link that takes 3.3 s per chunk, no chunk arrived in
  60 s, even with a timeout that doubled. A node cannot see a response in transit, but it can count: 8 random peers that are all late are
  not all faulty. It now stops repeating at that point.
- After the snapshot, the last repeated chunks filled the request window, no headers were requested, and the stall led to a second
  snapshot. Headers now bypass the window, and silence alone no longer means that peers lack the blocks.
- Honest servers that had dropped a pin were noticed only when asked for a chunk, so faulty sources looked like a majority. A server now
  answers the renewal of a pin that it no longer has.

Two more loops were found by reading. Peers with a short retention could prune the blocks above a snapshot during its download, so a pin
now holds them back. And a download that lasted longer than 128 MiB of blocks always called for another, so the gap must now also exceed the
snapshot's size.

Round-robin serving was fair in requests but not in bytes: 33 peers that ask for 4 MiB each delayed a follower's 4 KiB request by 2 s, by
calculation. Start-time fair queueing limits that to one response.

## Sizes that a peer chooses

A peer served valid proofs of 4,096 headers. The node stored each as one commit, built a proof with all later headers for each block, and
reached 2 GB. Another peer sent slices of zeros as results, ever more slowly. They were the response timer's only samples, so none was
overdue, and backfill stalled for hours.

| Option | Verdict |
|---|---|
| Fixed limits | Not built. An honest commit can have any number of blocks, and one receipt any size, so some history could never be downloaded. |
| Results as Merkle subtrees, each verified on arrival | Not built. One page can exceed a message, so unverified slices would still be needed. |
| Accept a large size once f + 1 peers state it | Not built. Old history may have fewer holders. |
| An expected size that doubles at every third rejection | Chosen. Peers are drawn at random, so liars gain a doubling once in 27 times, and an honest size always passes in the end. |

## More on slow links

- One pruning peer turned a catch-up of 17 s into a snapshot download of 105 s. The first guess was the stall timer alone, but the test still
  failed: the other peers' gap answers queued behind their blocks, so the pruning peer's was the whole median. A peer's last answer now
  stands until its next one. The same case then took 11 s.
- A snapshot of 6 chunks took 52 s instead of 30, because 8 late peers were needed to recognize a slow link, and each chunk was requested
  twice before that. The first 6, or f + 1, now suffice.
- A headers response held up to 4,096 headers, of which the requester used 1,024. It now asks for no more, and for fewer on a slow link.
- Snapshot pieces are now compressed, which saves 35% of a large state. The gain in time was not measured alone.

A wrong guess: `snapshot_sync_gap_bytes` should grow with the state, because replaying the log seemed about as fast as a download. With
the limit doubled for 2 million orders, a validator that had been down for 30 s replayed and downloaded blocks for 10.6 s, whereas an
empty disk took 2.7 s on the same busy machine. Either way restores one snapshot, so the download adds only its transfer. The change was
reverted.

Backfill began with a step of 256 heights. If the peers had pruned part of it, even the latest block waited 3 s for the stall, and a follower
of that node skipped it by a snapshot. The step now starts at 1.

With 20 million orders, the gap was just below the limit at the start and above it once the stored snapshot was restored. The node then
downloaded a second state: 44 s, at 1.9 times its peers' memory. The rule that a gap must exceed the last snapshot's size now covers the stored
one too.
