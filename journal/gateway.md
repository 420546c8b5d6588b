# The gateway: threads, JSON output and stream catch-up

Status: partly superseded by [client-fairness](client-fairness.md), [history-index](history-index.md) and [lagging-nodes](lagging-nodes.md).

The I/O thread is now shared by fair queueing, an index finds expired requests, and a node that is behind reports its peers' receipts.

## Structure

One I/O thread owns every connection, tracked request and subscription, so none of them needs a lock and the path from a
durable commit to the socket is one handler. Workers check signatures, answer queries and scan the history. Nothing polls.
At 80,000 requests/s into one validator the I/O thread used 2.4 µs of CPU per request, with a flat profile (28% in system
calls). The machine was saturated by other work, so that run says nothing about latency or capacity.

A tracked request has not executed at or below the committed height: the duplicate filter shows that when tracking starts,
and each later block is searched. That one invariant makes `expired` safe. A snapshot restore breaks it, so every tracked
request is looked up again, and becomes `unknown` if the history has a gap.

## Four gaps that measuring found

The first version passed its tests. `bench/gateway/run-measurements` compared it (75c8866) with b82ca14, alternating, three
runs each, on an idle 32-core machine; [api-baseline.md](api-baseline.md) has the setup. Other parts of the node also changed between
those commits (idle p99 went from 785 to 777 ms), and the fixes were not run separately. Each row is the figure that
its fix mainly affects.

| Problem | Fix | Before | After |
|---|---|---|---|
| JSON was built as a document and then serialized | Write text directly | A block's results in 27 to 33 ms; the busiest account's resume in 1.69 to 1.89 s | 8 to 12 ms; 0.63 to 0.73 s |
| Frames from the history were encoded on the I/O thread | Encode them on the worker | Order p99 during queries and resumes 817 to 836 ms | 776 to 777 ms |
| All idle streams got their heartbeat in the same block | A deadline per subscription and a budget per block | Order p99 with 10,000 connections 925 to 970 ms | 815 to 817 ms |
| Each lagging subscription decoded each block by itself | One scan serves all that it reaches | 55 to 60 of 10,000 caught up in 20 s | All, in 11.1 to 11.9 s |

The last one was a livelock, not just a cost. One thread decodes about 900 blocks/s and each lagging subscription needs 4 per
second to keep pace, so beyond about 200 of them none can gain on the chain. A shared cache of blocks, which was already
there, did not help, because the cost was decoding and not reading. Scans now alternate between the lowest cursor, which
merges subscriptions into one group, and the longest-waiting one, so that a distant cursor cannot delay the rest.

Wrong guess: heartbeats were first aligned on purpose, so that subscribers could share one encoded frame. An empty frame
costs almost nothing to encode; the cost is the write.

## Where an isolated signature is checked

With 100 validators each gateway gets about 200 requests/s, one at a time, and each pays for waking a worker and being
woken. Three variants ran side by side, three times: four validators, 800 requests/s, 20 s, on a machine with a load
average of 130 to 180.

| Variant | Arrival to `accepted`, mean ms | Over 5 ms | Gateway CPU µs per request | Order p99 ms |
|---|---|---|---|---|
| Worker at nice 5 | 0.28 to 0.35 | 0.3 to 0.4% | 194 to 238 | 776 to 777 |
| Worker at nice 0 | 0.23 to 0.27 | 0 to 0.1% | 235 to 265 | 776 to 777 |
| On the I/O thread when no check is queued | 0.18 to 0.19 | 0% | 170 to 185 | 776 to 779 |

The p99 does not move, but the CPU does, and it matters when validators share a machine. The gateway checks at most four
signatures inline, and only after a millisecond without submissions, so that a high rate still forms spans on the worker.

## Choices made without measuring

- An integer beyond 2^53 is a JSON string, and a smaller one is a number. Strings for every 64-bit field would be more
  regular, but scripts compare `committed_height` as a number.
- A cursor is a height, not an event number. A frame holds a whole block, so every validator agrees on it without an index.
- Book streams carry changes, not new totals, because only changes can be derived from stored results after a resume.

## Not solved in release 0.1.0

- 10,000 live connections at one validator still add about 40 ms to the order p99. A block's stream frames are written in
  one run of about 65 ms (0.27 of a core at four blocks per second). Yielding between groups of frames should remove that.
- The status of a request after its expiry takes a scan of up to 240 blocks: 109 ms at 20,000 orders/s.
