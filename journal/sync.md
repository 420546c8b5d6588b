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

## Details at release 0.5.0

### When sync acts

The target is the highest verified certificate that commits a block. It comes from the disk, from consensus, and from the
`CommitAnnouncement` that each peer sends when a link opens. A follower subscribes to one for every commit.

| Situation | Action |
|---|---|
| Start | `syncing` until the node has reached what its disk and a quorum reported. A follower needs one peer's report. |
| A target is unreached for 200 ms + 1 interval | Download blocks. The wait is four times as long if execution already has them, and zero for a follower. |
| A target is unreached for 2 s + 4 intervals, or is that far ahead when the download starts | Also report `syncing`, which refuses queries of current state. A target that is also 512 heights ahead does so at once. |
| The lag is within 400 ms + 2 intervals again, or for a follower within six round trips, up to 1.8 s + 3 intervals | Stop reporting `syncing` |

The sources are the stored snapshot, the stored log, and then peers' blocks. While it is `syncing`, the node asks all peers each
second for their height, the size of their snapshot, and the bytes of log that it lacks. It tries a snapshot from its peers instead if
most answers meet one of these conditions. The *threshold* is `snapshot_sync_gap_bytes` (64 MiB), or the size of a snapshot that it has just restored if that is larger.

| Condition | Why |
|---|---|
| The gap's bytes exceed the threshold. | |
| The snapshot is smaller than a gap of 512 heights or more, which exceeds the threshold with 8 KiB added per height. | Small blocks cost round trips and execution. A smaller snapshot is faster on any link. |
| The same whatever the threshold, if the answers take over 100 ms and nothing commits meanwhile. | A halted chain may need this distant validator. |
| After 1 s of executing downloaded blocks, the rest would take over twice as long as a snapshot. The gap must exceed an eighth of the setting, with those additions. | Execution is the limit. A snapshot counts as 2 s plus its size at the best rate measured, at most 48 MiB/s, and as no faster than the last attempt. |

It also tries one if peers lack the next block for 3 s, or for 30 s if more than f of them claim to have it. At start, the stored snapshot is read
at once, but its last chunk waits up to 500 ms for the answers, so that a snapshot that is too old is not restored in vain. For a gap of over 512
heights, the first request for blocks waits up to 600 ms for them. None of this needs the chain to be committing.

A machine that always executes more slowly than the chain grows takes one snapshot after another. That bounds its lag, but it does not vote steadily.

Two cases keep to the blocks although the gap is large:

| Case | Until |
|---|---|
| A power loss took results of stored blocks above the stored snapshot. Every peer may lose them too, and a downloaded state would replace the only one from which they can be recomputed. | The replay has recomputed them, or backfill has stored a peer's copy. If the replay needs a block that neither the disk nor a peer has, the node takes a snapshot. |
| A follower's limit on age or size is above its upstreams' | The upstreams lack one of the blocks |

A peer's announced certificate also goes to consensus, so a validator executes a block that it voted for instead of skipping it.

### Blocks

A server merges its commits into chains of up to 16 blocks or 4 MiB, so the requester checks fewer certificates than there are
blocks. Execution skips the requests' signature checks, because the invalid-signature list is certified, and stops the node if
its own result differs from a header. It commits up to 32 blocks of under 4,096 actions together, and computes only the last one's state hash.

At most `window_bytes` (64 MiB) of blocks are requested or waiting to be stored, plus the blocks up to the next certificate. A
chain with more than `max_uncommitted_bytes` + 128 MiB between certificates counts as a lie.

Two sizes are a peer's choice or claim: the length of a chain, and the bytes of a result page that spans several slices.
The node asks another peer when a chain exceeds 64 blocks, or such a page exceeds 256 KiB. Honest sizes
can be larger, so every third such response doubles the limit. Only a randomly chosen peer's delay changes the timeouts.

A chain may omit headers, or end in a certificate that no honest peer has seen. So while the next commit is incomplete, the node asks another peer
for its headers every 250 ms. The answer proves an omission, or splits the chain at earlier certificates. Only data for that commit counts as progress.

### Snapshots

1. The node asks all peers for a snapshot. Each *pins*, that is retains, the state of the first commit in the next 2 s period of
   block time, so all honest peers choose the same one, and answers with that commit's certificate. If the chain has not committed
   for 500 ms + 4 intervals, a peer pins its current state.
2. The node takes the first height that more than f peers offer, because one of them is honest. After a timeout it takes the offer of
   the peers that have failed it least often. In the first attempt that timeout is 3 s once more than f peers have offered any height, and
   500 ms + 4 intervals while the chain commits nothing.
3. It downloads the manifest and the chunks from those peers in parallel, and renews their pins every 2 s. Execution verifies the
   manifest against the certified state hash, and each chunk against the manifest.

An attempt is abandoned, with the reason in the log, in these cases:

| Case | What follows |
|---|---|
| No source is left, or no valid piece arrives for 60 s | Blocks are tried for 3 s, and then another snapshot. |
| A quorum is connected but no source is, and the last piece is older than the download's duration up to that piece | The same. |
| At most f sources are left, others have made offers, and the rate is below 4 MiB/s after 3 s | Other peers are tried. The node's own link may be the limit, so each failure of the same sources quarters the rate required of them. |
| Half of the sources have released the pin although they were connected | The next attempt asks for a reserved pin: the first commit of a minute, and after that of ten minutes. |

The next attempt keeps every verified chunk that has not changed.

### Pins

A pin retains the old version of each page that changes, so it costs at most one copy of the state. Every pin lasts 8 s, and up to
30 minutes while it is renewed. A server keeps at most 2 pins that are older than 8 s, and so at most 6 in all. A reserved pin always
gets one of those two slots for its whole period, whatever other peers request. A running node that downloads a snapshot holds two
states until the download ends.

### Backfill

Each second the node asks all peers which of these heights they hold. It downloads the oldest first if at least half of their holders have a
shorter retention than its own, and otherwise the newest first. If each has one higher limit, a peer's retention is shorter only if the node's limits
cover all heights that the peer offers. Heights that more than f peers claim come first, but older ones of a peer with a shorter retention
get the first second and then half of the download time while it delivers them, in steps of at most 5 s. A peer that is asked for a gap's size or its heights does not prune them
for the next 10 s, but it prunes at least every 10 minutes whatever it is asked.

If no peer has a block's results, the node downloads the block alone.

The node votes and answers as usual, but `/readyz` fails with `backfilling` until nothing is missing or all of these hold:

| Condition | Why |
|---|---|
| A quorum, counting the node, has answered after executing those heights. A follower needs one upstream that has finished its own backfill. | f peers may never answer. |
| All validators have answered, or 5 s have passed. | |
| No missing height is claimed by more than f peers, or at a follower by most of its connected upstreams. | One of them is honest, so the node waits however long it takes. |
| Every peer that claims a missing height has fallen 5 s behind a rate of 256 KiB/s. | A false claim or a slow faulty peer costs bounded time. The download itself goes on at any rate. |

The node logs a warning that names the heights that remain, counts them in `furrow_sync_lost_heights`, and asks again every 20 s and whenever a link opens.
A node with a retention limit does not count those that it has pruned itself, or that more than f peers with no lower limit have pruned.
It becomes unready again once more than f peers claim some of them, or one serves them at that rate.

### Slow and lying peers

Each request goes to a random eligible validator, with at most 8 per peer. Between 2 and 16 requests for data are awaited at a time.
Their number and size grow while responses take under 1 s, and shrink while they take over 2 s.

| The peer | Consequence |
|---|---|
| Has not answered after 3 times the median response time (250 ms to 30 s) | Once there is nothing new to request, the request also goes to another peer, and the first valid answer counts. The peer gets no request until it answers or 60 s pass, and for 10 s after that only if no other peer can be used. |
| Lacks the data | It gets no request for 5 ms, doubling up to 1 s. |
| Sends an oversized response | For 10 s it gets a request only if no other peer can be used. |
| Sends invalid data | It gets no request for 60 s. |

If 6 peers, or more than f, are late at once, the node concludes that its own link is slow, and waits up to 30 s instead of
repeating requests.

#### Serving

Requests are served one at a time, within `serve_bytes_per_s` (64 MiB/s) in total. The peers share that rate equally by the bytes that
their requests read, and a peer that asks for little goes first. Each peer may queue 32 messages; a further request is answered as
unavailable. One request reads about 4 MiB at most, or one block's results, on a background thread that the log writer never waits for.
Only followers can subscribe to commits.

#### Speed

Measured with 4 validators under `furrow bench --rate 20000` on one 32-core virtual machine that other work kept busy (load
average 70 to 220), with the restarted processes at a raised priority. Each figure is one run, from the start of the process.
[performance.md](../docs/performance.md) has the figures for 100 validators.

| Case | Time | Limited by |
|---|---|---|
| Every validator restarts with 2 million resting orders, until new blocks commit | 1.9, 2.0 and 1.9 s | Restoring the snapshot, and replaying up to 5 s of blocks |
| The same with 20 million | 6.7 and 7.2 s | Rebuilding the state's indexes, largely page faults |
| An empty disk with 20 million, until the node has caught up | 7.8 s | The same |
| A disk that is 25 s old, and one that is 60 s old, with 20 million | 10.3 and 10.1 s | The same, and the blocks that commit meanwhile |

A node that catches up in these ways peaks at 1.1 times a peer's memory.
