# How requests reach a block between responsive rounds

Status: partly superseded by [starved-routes](starved-routes.md), [admission-window](admission-window.md) and [overdue-batches](overdue-batches.md).

Both routes remain, but the choice between them now follows the uplink setting and the overload state. Voters do refuse blocks that
omit overdue batches.

## Problem

A round takes 10 to 15 ms. If 100 validators each broadcast a batch every round, each would receive up to 10,000 messages a second, and
[batch-timing.md](batch-timing.md) shows rounds doubling at 3,200. Sealing less often adds that wait to every order.

Unless stated, the figures are from the simulator, driven by a throwaway program with real request sizes: 100 validators, 3 ms round trips, 1 Gbit/s uplinks,
2 ms fsync, 20,000 orders/s at one per signature, from submission to the entry validator's durable commit, one run of 1 to 3 s each. The simulator charges only 3 µs per
message, so it flatters broadcast. [docs/performance.md](../docs/performance.md) has the figures from real machines.

## Options

| Route | p50, ms | p99, ms | Mempool messages per second, all validators |
|---|---|---|---|
| Broadcast every 40 ms, listed after a quorum's hints | 79 | 103 | 224,000 |
| Broadcast every 40 ms, listed on trust | 68 | 90 | 222,000 |
| Inline | 63 | 80 | 8,300 |
| Inline, with all traffic at three validators | 57 | 74 | 260 |

On three sites with round trips of 80, 150 and 200 ms the route is broadcast. The p50 of successive seconds was 613, 570 and 767 ms with hints, and 489, 580
and 402 ms on trust. The leaders differed, so that is only a rough comparison.

Inline bytes are uploaded about 2 √n times on the critical path of every round. At 1 Gbit/s that takes 40% of the time at the daily load, and
all of it at 50,000 requests/s. So both routes stay, behind one queue of open requests: it is sent to the leader, and sealed into a broadcast batch when that is overdue or the load is high.

## Details of the inline route

| Question | Rejected, on paper | Chosen |
|---|---|---|
| What the block holds | One batch per sender: 100 references, check jobs and log records a round, for two requests each | One batch that the leader merges |
| Which block a message is for | The child of one block. It needs no duplicate filter, but a validator outside the fastest quorum would miss every block | Any block of one term. The leader filters by fingerprint |
| How the sender recognizes a request | By its id. A leader could list it with a wrong signature | By a salted hash of all its bytes |
| What a fallback batch holds | Only unlisted requests. A paused leader's last block is usually abandoned, and its requests would be overtaken | All uncommitted requests |

## Wrong guesses

Runs on 100 real validators showed three. The corrections were made together, so their separate gains are unknown.

- **An early fallback.** Broadcasting after 80 ms was meant to drain a stall's backlog. One slow round then made most validators broadcast, which
  added load just when the network was slow. The timeout is now about 300 ms.
- **A small inline batch.** With a cap of 128 KiB, bursts of 50 ms at four times the load raised p99 from 107 to 223 ms, although rounds did not grow. The
  cap is 240 KiB, and the route stays inline above the 1 Gbit/s estimate while measured rounds stay short.
- **Sealing by age.** At 200,000 orders/s with 10 per signature, each validator sealed only 11 batches a second, so its requests came in groups, and
  each group waited the whole 40 ms. Seals are now spaced from the previous seal.

## Censorship

Terms are four blocks and every leader gets the waiting requests, so censorship ends with the run of faulty leaders. With 33 leaders that list only junk, at 300 orders/s
for 10 s, p50 was 63 ms and p99 294 ms. If they also use their whole view timeout, the calculated p99 is about 1.9 s.

Refusing votes for blocks that omit overdue batches would let censors be demoted. It was left until [later](overdue-batches.md): with exactly 67 honest validators, one honest voter that
judges differently from an honest leader ends that leader's term.

## Fewer bytes

A request of about 124 bytes has a 32-byte key and a header that barely changes.

| Option | Size | Cost |
|---|---|---|
| An index into a table of keys that all validators derive from the chain | About 0.75, estimated | About 250 ns per request on the mempool's thread, estimated, and a fetch whenever the tables differ |
| Zstandard at level −5 | 0.844 | 1.3 ns per byte once, and 0.18 at each receiver |
| Level −1, which is kept | 0.804 | 1.8 and 0.20 |
| Level 1 | 0.799 | 4.2 and 0.27 |
| Level 3 | 0.795 | 8.7 and 0.30 |

The Zstandard rows are processor time on a busy machine, over 28 batches of 33 kB from `furrow bench --validators 7 --rate 50000 --accounts 100000`.

## Details at release 0.5.0

### Terms

A *batch* is a list of requests, and its *author* is the validator that assembled, or *sealed*, it. A batch is *unlisted* until a block
names it. The [glossary](../docs/glossary.md) defines n, f, quorum, term and QC. Names in *italics* that stand for a number are in
[the table of constants](#constants).

Consensus tells the mempool one round time: the typical time from one proposal to the next. The *unloaded round* is the part of it
that the genesis and the distance explain, so neither load nor faulty leaders lengthen it. The mempool's delays follow from these
two. A fixed cadence is simply a long round.

### Inline

As soon as a proposal arrives, the entry validator sends its new requests to the next leader. Each new leader gets all that are
still unlisted, and so does the same leader after an abandoned block or a new link. The leader drops what recent blocks hold, unless the sender knew of their commit, and
appends one batch to its block, in which senders have equal shares and a random order.

A *major sender* is a validator with a large share of the traffic. It also sends within a round, and gets each proposal directly from the leader.

The entry validator looks for its requests, byte for byte, in each block's inline batch, and keeps each until that block commits.
If one stays unlisted for the *overdue age*, it broadcasts all its uncommitted requests. Execution skips those that commit twice.

### Broadcast

Messages cost more than bytes, so an author seals less often the more validators broadcast. A round that outlasts the unloaded round
waits for processors, disks or links, and the next batch then waits for the next proposal. The messages per second thus fall as soon as the
rounds do. If the proposal's time is known, as at a fixed cadence, an author seals once more just in time for it. Each receiver starts the
signature checks and the disk write at once.

Before each proposal, every validator sends the leader a *hint* of the unlisted batches that it holds. The leader lists those that
a quorum holds, and overdue ones with f / 3 fewer holders. It also lists a few bytes optimistically, without hints, which saves a
message delay. On a wide-area network each author *earns* more such bytes with requests that execute.

A block holds at most a third of the window, or of the backlog if that is larger, and nothing while consensus is stalled. While the leader's checkers have a backlog, it holds what they check in half a target delay or two rounds. If not
everything fits, the oldest batch of each author fills half of the block, and authors get equal shares of the rest. The order of
the authors is random, whatever the size, number and age of their batches.

An author with far more than its share of the traffic signs each batch and sends it to up to √n random *relays*, which forward it.
A peer that keeps missing them asks the author to send to it directly, before it would defer the author.
If a batch stays unlisted, or a link is new, the author offers its digest, and a peer requests what it lacks.

A lost packet delays a distant author's batches by a round trip or more, so a voter that lacks a few listed bytes first asks its *nearby peers*.
After a longer wait it asks one random peer, and the leader if little is missing. If the block
is certified, it asks the QC's signers, because more than f of them hold it. Each further attempt asks more peers, up to f + 1. A
block that declares a wrong size or action count for a batch gets no vote.

### Order

Each batch, and each first message to a leader, names the batch that holds the sender's preceding request. An honest leader lists
that one first, so one account's requests through one validator keep their order on both routes and across a switch. Voters do not enforce
that order. A batch waits for a missing predecessor for 1 s, and an attested one does not wait, so a block's space goes only to batches that it lists.

[Sessions](../docs/encoding.md#sessions) make any order, loss or duplication safe, so order only decides how many requests execute. The mempool holds no request back.

### Budgets

Every cost that a peer can cause has a limit or a budget. A budget is a token bucket: a rate with an initial burst. Each validator
keeps its own accounts, and starts them anew when it restarts.

| Behavior | Effect |
|---|---|
| Floods batches | Its quota drops the excess, and it gets only its equal share of a full block. A full pool drops the newest batch of the largest author. |
| Floods fetches, offers, relays or inline requests | Messages beyond its limit are ignored. |
| Sends a batch to the leader, and late or never to the voters | It uses up its *vote delay* budget, and leaders wait for hints before they list its batches. |
| The same, with false hints from accomplices | Voters fetch it. Once that has happened under more than f leaders, its batches are *deferred*: late and few, unless every peer holds them. |
| Sends batches that are never listed | It uses up its *early work* budget. Its batches are then written, checked and relayed only once a block lists them. |
| Forges, corrupts, copies or replays requests | Execution skips them, and they use up its [unexecuted balance](../docs/unexecuted-requests.md#authors) or its sender allowances. Only what those cover is listed. |
| As leader, invents useless batches | It uses up its [leader budget](../docs/unexecuted-requests.md#leaders). Its blocks then get votes only for batches that the voters hold already. |
| As leader, proposes blocks that never commit | It uses up its [budget for those](../docs/consensus.md#availability), and voters no longer fetch them. |
| As leader, lists committed batches again | It uses up its *repetition* budget, and such blocks get no vote. |

#### Constants

U is the unloaded round, and RTT the round trip to a quorum. [configuration.md](../docs/configuration.md) has the settings.

| Name | Value |
|---|---|
| Unloaded round | The round time, but at most `min_block_interval_ms` + 2 RTT. During congestion, that RTT rises by at most an eighth a second. |
| Target delay | `mempool.target_queue_delay_ms` + 6 U |
| Usual load | `mempool.usual_load_bytes_per_s` |
| Window | At most 5/8 of `mempool.capacity_bytes`, and at least 128 KiB. |
| Tolerated delay | 3 s, but between one and four target delays |
| Congestion | Lasts for the tolerated delay after a late or refused request |
| Narrowing | Takes twice the tolerated delay, while clients offer over 5% more than commits; widening takes as long |
| Priority over orders | A tenth more of the window; 92% (cancels) and 98% (oracle prices) of the quota instead of 85% |
| Small client | Its connection has at most 8 of the gateway's undecided requests or 0.4%, and its address 56 or 2.7%. It gets a twentieth more of the window, and 89% of the quota. |
| Reserve | Cancels, and separately small clients: at each validator, 1 / n of the window in 4 s. Oracle prices: 128 KiB/s. |
| Waiting submissions | 8 MiB; 1 s after a pause |
| Unlisted time after which the view timer allows the leader no idle time | 40 ms + U |
| Overdue age | 150 ms + 2 U; reports wait four times the round time less U longer; an author offers a batch 600 ms later |
| Overdue report | A third of 2 MiB or of `max_block_bytes`; 128 batches; a list lasts for 20 times the round time less U, at most 1 s |
| Broadcast spacing, S | 1.5 n ms, at least 50 ms |
| Time between overdue reports | S plus twice the round time less U |
| Grace period | 200 ms + that time + two round trips to the farthest peer |
| Major sender | Over 15% of the requests; it sends every 3 ms |
| Upload delay | 25 ms |
| `prefer_inline_route` | Fills proposals to 85%; broadcasts a request 500 ms plus four times the round time less U after the overdue age |
| Inline batch; optimistically listed bytes | Each 2 ms of the uplink, from 32 to 240 KiB |
| Earned bytes of one author | Its executed rate times 3 RTT, up to the same limit; none if RTT ≤ 10 ms |
| Batch | 256 KiB; 32,768 actions |
| Time between an author's batches | 0.35 ms for each broadcasting validator, and at least 6 ms. Below 64 KiB also U / 4, and in a slow round the next proposal or 3 ms for each. While its oldest batch is overdue, a quarter of that wait, up to `block_interval_ms`. |
| Batches in a block | 4 n, and at least 384 |
| Hinted batches of one author | 48 |
| Wait for a lost predecessor | 1 s |
| Deferred author | 32 KiB per block, 1 s late |
| Wait before a fetch | 25 ms + RTT / 4, or 10 ms for a certified block; plus half of the round time less U, but at most the round time less RTT |
| Nearby peers | The six nearest within (RTT − 5 ms) / 2. Two are asked after 5 ms for up to 256 KiB, at most four times. |
| Fetch | 8 blocks at a time; 4 MiB per attempt |
| Backlog at the checkers | 50 ms of work and 16 KiB, queued for 50 ms; after 300 ms they are saturated |
| Spare checkers | 8% of n; more while over 5% of the batches lack claims |
| Wait for claims | A claim waits up to S for a batch to travel with. Peers wait 5 S + RTT after the batch, or 1.5 S + RTT after its block; up to 1.7 s longer after a backlog. |
| Uncommitted batches of one author | 256; `mempool.author_quota_bytes` unlisted |
| Batches of uncommitted blocks | [Consensus bounds and releases them.](../docs/consensus.md#availability) |
| Committed batches kept for slower peers | 24 MiB; 3 s |
| One peer's fetches and offers | 1 / (4 f) of the uplink; 16,384 digests per second; half of its send queue in flight |
| One peer's inline requests | 240 KiB queued; 16 / f MiB/s |
| One peer's relays | 16 MiB/s; 300 / f batches per second; none for 10 s after a wrong signature |
| Vote delay budget | 5% / n of the time, after 15 ms |
| Early work budget | 4 KiB/s after 16 MiB, and two bytes for each executed byte |
| Repetition budget | 32 KiB/s after one full batch for each height of a term |
