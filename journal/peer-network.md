# The peer network

Status: current.

## Problem

100 validators on one 32-core machine have 9,900 connections and a third of a core each for everything. The same code
must detect a silent link in under a second without false alarms on a saturated machine, and must bound what 33 faulty
peers can make it hold.

Figures are from one 32-core virtual machine that other jobs were using (load average 35 to 220), with 100 validators on
loopback and 250 ms blocks. Processor time comes from each thread's `schedstat`, summed over the validators.

## Decisions

Only the chosen side of each was built; the alternatives were rejected on the reasoning given.

| Decision | Alternative | Reason |
|---|---|---|
| Asio for sockets and timers, OpenSSL through a buffer BIO | `asio::ssl::stream` | It keeps several 17 KiB buffers per connection and makes one system call per record. Here a lane's connections share one set of buffers, and one call carries up to 256 KiB. An idle validator with 198 connections has 15 MiB of anonymous memory in all |
| A thread per lane, and a third for handshakes | One thread | A 256 KiB broadcast is 25 MB of encryption and copying, and anyone can start a handshake. Neither may delay a vote |
| A send queue overflow closes the link | Dropping messages | Components rely on a live link losing nothing, and already resend on reconnection |
| Receive windows, returned when the component has handled the message | Bounded inboxes | A full inbox must block or drop everyone. A window stops only the flooding peer, through TCP |
| Timeouts count ticks, and stop while a lane is not being read | Elapsed time | A descheduled validator would otherwise close all 99 links when it resumed |
| Batches count as heartbeats | Heartbeats on each lane | See below |

## Heartbeats cost more than expected

The guess was 15 to 45 µs per message, for both ends. Idle, `net-control` used 2.8 cores for about 33,000 heartbeats a
second, or 85 µs each. In the profile about a third was waking and scheduling threads, and the remainder was spread
thinly over TCP, OpenSSL and Asio, as cold caches would cause. No single function was worth optimizing, so only the
message count matters. Heartbeats on both lanes would double that figure.

Under load every validator sends every peer a batch for each block, so a write on either lane replaces the heartbeat.
`net-control` then uses 1.2 cores, consensus messages included, and `net-bulk` 1.8 to 2.3 cores for about 40,000 batches
a second. Three additions keep that safe:

- A bulk write counts only if earlier bulk data has been acknowledged. Otherwise a congested bulk lane would suppress
  heartbeats while delivering nothing.
- Silence does not count while the local bulk thread is late, because the peer's data may be waiting unread.
- A heartbeat still goes out every 1.5 s. It measures the round trip and announces the bulk bytes sent, which reveals
  the failure of either lane alone.

## Results

- 100 validators went from an empty directory to accepting orders in 3.3 and 3.5 s, keys and 9,900 handshakes included.
- No link went down in the runs whose logs were checked, among them one at a load average of 183 and a 60 s run with
  2 million resting orders.

## Fair queues were not enough

The first version had receive windows and no rate limit, on the guess that a fair share of each turn would protect honest
peers. On real machines, 33 lying validators sent each honest one 46,000 control and 4,000 bulk messages a second, and
commits stopped for 30 s. A window bounds the queue, but not the work that passes through it.

Each peer and lane now has a token bucket (`rate_limiter.h`). At 250 ms blocks it admits 164 control and 316 bulk frames a
second, so 33 liars can deliver 5,400 and 10,400. An empty bucket pauses reading instead of dropping, which keeps the
promise that a live link loses nothing.

At 5 ms rounds the byte limit must allow a leader 21 MB/s, and 33 peers at that rate saturate the control thread, which
also runs consensus. Each task of consensus then waited for 33 turns. A lower limit would pause honest leaders, so peers
with a high volume share one turn per poll instead. The table has the median time on loopback from an honest peer's message,
through three tasks on that thread and a 0.5 ms write, to the answer. Without a flood it is 0.9 ms.

| 33 peers repeat 500 KB of | Equal turns | Equal turns, consensus on its own thread | One shared turn |
|---|---|---|---|
| Empty blocks | 127 ms | 77 ms | 15 ms |
| Demotions in a vote | 177 ms | 92 ms | 16 ms |
| One batch | 62 ms | | 5 ms |

Peers that synchronize their bursts can still occupy the thread for the time of those bursts.

## Not done

Lengthening the 1.5 s heartbeat would save about 0.3 of 32 cores, by estimate, and slow the detection of a single failed
lane.

## Details at release 0.5.0

### Failure detection

| Event | Time |
|---|---|
| A heartbeat is sent | After 300 ms without a write on either lane, and at least every 1.5 s |
| A closed or reset socket takes the link down | At once |
| Silence on both lanes takes it down | After 750 ms, plus the round trip up to 200 ms |
| The failure of one lane alone takes it down | After 3 s. Heartbeats announce the bulk bytes sent, so that lane needs none of its own |
| A peer is dialled again | Every 200 ms, or four times per connect timeout if that is less often, until an attempt connects; every second if it refused the key, chain or version |
| A TCP connect is abandoned | After 400 ms or 1.5 times `max_round_trip_ms`, whichever is longer; three times that on every eighth attempt |
| A handshake is abandoned | After 3 s. The dialer waits at least twice its connect timeout |

Each attempt starts a lookup of the peer's DNS name on a thread of its own, and uses the last answer without waiting. Attempts alternate between
the address that last worked and each address in turn.

A dead link is closed with a TCP reset, so the peer on a one-way path learns of it too. Timeouts count 50 ms ticks, and
do not count while this node is not reading the lane; a stall here is therefore never attributed to a peer. A bulk write
replaces a heartbeat only if all earlier bulk data has been acknowledged. Heartbeats echo each other's timestamps, which
gives the round trips from which consensus derives its timeouts.

### Congestion control

Packet loss cuts CUBIC's rate on a wide-area link far below the load, and it recovers slowly. Once data has queued for over 100 ms on a bulk connection that
has retransmitted, that connection therefore switches to BBR (kernel module `tcp_bbr`). The Debian package loads and permits it from the next boot on.
Without BBR, the link is closed and dialled again once the loss has ended for 1.5 s while the queue would take longer than that, unless the round trip has grown by a quarter or the
connection has delivered less than its largest message.

The leader hears from every validator in every round. Inline requests and hand-overs therefore wait up to `network.request_hold_us` for the vote,
and share its packet.

### Limits for one peer

| Resource | Limit | When it is reached |
|---|---|---|
| Unsent messages to one peer | 2 MiB control, 32 MiB bulk | The link is closed |
| Unsent messages of one lane to all peers; a broadcast counts once | 96 MiB | The link with the longest queue is closed |
| One peer's messages that components have not handled, each counted with 1 KiB extra | 16 KiB control, 1 MiB bulk, plus one message | That lane is not read until they are |
| One peer's frames per second, with a burst of 600 | Control: 100 plus 16 per `block_interval_ms`. Bulk: 300 plus 4. Each lane has 2 + 32 / n more per `min_block_interval_ms` | That lane is not read for 50 ms |
| One peer's control bytes per second, with a burst of 2 MiB | 2 MiB plus 96 KiB per `min_block_interval_ms` | The same |
| One peer's decoded control bytes per second at normal priority | 512 KiB, with an equal burst | Of all such peers, one has a turn per poll of the sockets, until at most 4 s after the excess |
| One connection's turn on its thread | 192 KiB control, 256 KiB bulk | The other connections get a turn |
| Unfinished incoming handshakes | 256, plus two per peer; at most a quarter of the open file limit | The oldest from the address with the most is dropped |
| New links from one peer | One per 50 ms | The connection is dropped |
