# How requests reach a block between responsive rounds

Status: partly superseded by [admission-window](admission-window.md) and [overdue-batches](overdue-batches.md).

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
