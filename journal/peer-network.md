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
