# Sharing the gateway among clients

Status: current.

## The problem

Four floods, none of which needs an account, harmed the other clients of a validator. Each total was first come, first served, and
the I/O thread parsed whatever arrived. The figures are from four local validators, with one run after the change on a saturated
machine. Blocks had also become faster in between, so compare the flooded validator with the other one.

| Flood | Before | After |
|---|---|---|
| 500 connections send malformed JSON | p99 15 s | p99 50 ms, as at another validator |
| 200 connections send requests of unfunded keys | Up to 71% refused | All 231 committed; p99 50 ms, as at another |
| One connection watches invented ids | 65% of lookups `unknown` | 100 of 100 answered |
| 10,100 idle connections | Everyone else got 503 | 20 of 20 served |

Reading the code for the rest of the kind found more. Watched ids chose their own hash bucket. Staggered expiries made each block
scan all tracked requests. Each block visited every subscription. A stalled reader that filled the output total got the next
*active* connection closed instead of itself.

## Who is a client?

- **A connection** costs nothing to multiply.
- **An address** makes all clients of a proxy one. A list of trusted proxies repairs that only for operators who set it.
- **An account** is unknown until a signature has been checked, and readers have none.
- **All of them, nested** (chosen). `X-Forwarded-For` subdivides the peer's share instead of replacing the peer's address, so
  forging it seemed to gain nothing. The last section corrects that.

## Time and memory

Fixed rates per client would have to suit both a maker at 100,000 actions a second and 10,000 readers. Start-time fair queueing
on measured time needs no rate, and costs one clock reading per step while nothing waits. It is only as fine as its longest
step, so large messages are parsed on another thread and frames are handled 256 requests at a time.

Counted resources use dynamic thresholds: a node may hold a multiple of what is free. The first version exempted small
connections from all their ancestors' thresholds, which let 2,000 of them behind one forwarded address take their proxy's whole
reserve. Each level now has its own.

## Streams at 100 blocks a second

A Python client with 1,000 book streams, which kept up with 4 blocks a second, was saturated by the new rate. Conflating by default
would break clients that compare their book with a snapshot at one height, so conflation is a connection setting, and automatic
only while output is backed up. `TCP_NOTSENT_LOWAT` makes that backlog visible to the gateway instead of the kernel.

Certificates are omitted by leaving `signatures` empty rather than by a new frame type, so that every frame keeps its encoding.

## What did not help

The allowance check reads the state on the I/O thread and was about 12% of its profile. Checking on the verifier threads
first, with a margin, moved the I/O thread from 0.94-1.13 to 0.99-1.09 of the executor's time and the verifier from 0.45-0.49 to
0.65-0.67 (80,000 orders/s, two runs each). Busy accounts exceed any margin and were checked twice, so it was dropped.

## Followers

A forwarder could not tell an upstream that withholds requests from an honest one, because it never learned what committed. Always
returning to the first upstream fails when that one is the liar. Trying the others periodically puts a liar's delay into the p99.
The follower now leaves only an upstream that is slow compared with the chain's own commit delay. With `withheld_batches` at 100% on
its first upstream it moved after 3 s of orders, and p99 was then 70 ms against 50 ms at a validator (one run).

## Trusted proxies after all

The claim that a forged `X-Forwarded-For` only subdivides the forger's share was wrong behind a proxy that passes the header through: there
the forger's share is everyone's. With `max_connections` at 50, 70 connections with a different address each kept all 10 new clients
out, because each looked like a client with one connection. The header is now read only from `gateway.trusted_proxies`, and still
subdivides the proxy's share.
