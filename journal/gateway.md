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

## Details at release 0.5.0

### Structure of the code

One I/O thread owns every connection, tracked request and subscription, so none of them needs a lock. Workers check signatures in
bulk, answer queries and read the history. The tracker, the submitter, the admission policy and both ends of the receipt protocol
take the time as an input.

| Directory | Job |
|---|---|
| `transport` | HTTP, WebSocket, and the [fair division](../docs/api.md#how-clients-share-a-node) of time and memory among clients |
| `requests` | A request's way to the mempool, and its statuses |
| `receipts` | Receipts from and for peers |
| `streams`, `queries` | Subscriptions; proofs, polls, and reads of the state and the history |
| `monitoring` | The status, the health checks and the web page |

### Large messages

A proof needs a whole result page, and a page can name thousands of accounts. A message therefore keeps its large fields in their binary
encoding, in buffers that all messages with the same content share, and a connection renders the next 60 KiB only when its socket has taken
the last.

| Rule | Reason |
|---|---|
| A shared message or buffer counts once towards `max_total_output_bytes`. If the largest message exceeds 7/8 of it, that one counts for half. | The limit is on memory, and no block may be impossible to send. |
| Beyond that limit, the client with the most unsent output loses a connection. | Readers that keep up hold little. |
| One block queues at most a quarter of `max_connection_output_bytes` of stream frames, plus one frame, before it waits for the socket. | A connection with many subscriptions is not a slow reader. |
| Above a quarter of the total, pieces have 8 KiB, and scans of the history and further frames of a block wait until the connection has sent everything. | Output that can wait must not get connections closed. |
| That applies to a client only once it has used its share of an eighth of the total, which the addresses and accounts with unsent output divide equally. Until then its scans fill that share. | A stalled reader slows only itself, and loses its connections first. |

### Streams

A subscription whose next blocks the log lacks, or has filtered without its key, reads the history until it reaches the log. One thread scans the history, and each scan serves up to 1,024
subscriptions. A connection that has not read its output gets no scan. Subscriptions that wait for a book's snapshot together share one.

While 256 or more connections wait for the I/O thread, it is *congested*. A book subscriber's turn then sends the net changes since its last one, in a frame that
equal cursors share, so its cost does not grow with its lag. Such turns yield to all other work, and four more threads make the `send` calls. Scans sum too, and always for a
subscription that the log has overtaken. [The journal](many-subscribers.md) has the measurements.

`state` streams are proved on the query threads, against the first state of each 250 ms. Subscribers of one market share a frame.

### Queues

The validator never waits for the gateway. [api.md](../docs/api.md#limits) has the defaults of the settings, and each [metric](../docs/metrics.md) starts with `gateway_`.

| Queue | Limit | Beyond it | Metric |
|---|---|---|---|
| From the validator to the I/O thread | 512 commits, or 32 MiB of their results | The commits are replaced by a jump to the last one, and the peers' messages are dropped. Requests and streams continue from the history. | `inbox_messages`, `skipped_commits_total` |
| To the parser | `max_total_input_bytes` | `overloaded`, or the largest connection is closed | `unparsed_bytes`, `input_bytes` |
| To the signature checks | `max_unverified_bytes` | `overloaded` | `unverified_bytes` |
| To the mempool | `max_tracked_requests` | `overloaded` | `tracked_requests` |
| Queries and lookups | `max_queued_queries` | `overloaded` or `unknown` | `queued_jobs` |
| Scans for streams | One per connection; 16 whose frames are unsent | The streams fall behind. | `queued_scans`, `stream_restarts_total` |
| Proofs for streams | One job per connection | The streams skip frames. | `queued_proofs` |
| To the history index | One job | The next job covers the further blocks. | |
| From a worker to the I/O thread | One result per thread, or 16 small proofs | The worker gets no further job. | |

A retained state costs about 1 kB for each later action, so those for `known_height` are dropped after 1 s or 4 MiB of later results. The provers of proofs with several parts
are dropped, oldest first, once their later results add up to 64 MiB.

### Fetching receipts

The node sends the ids of its undecided requests to one peer, the *primary*, which watches them as a client would and sends each
block's pages when it commits. Ids travel while their requests are still in consensus, so a result arrives one message delay after the
peer's own commit.

Whatever is overdue also goes to a *backup*, a different one each time, with a timeout that doubles. A backup that proves a receipt
first becomes the primary. A silent or selective peer therefore costs one retry, and a request that never executes does not count
against an honest peer. About once a second, another peer gets the same ids as the primary, and replaces it if it is over 20 ms faster.
A peer that sends an invalid proof, loses its link or refuses is replaced at once. A peer refuses when it is
behind itself, or when the node exceeds its limits there. The node's own execution races all of this, so peers can never make a
result later than it would be without them.

### Constants

| Constant | Value |
|---|---|
| The lag at which fetching starts; how long it then continues | 15 ms, or half the median time from a proposal to its commit if that is longer; 1 s |
| A state is stale | While the node syncs, at a lag of 250 ms, or when its block is 5 s and four block intervals old |
| One response | 4 MiB, which holds any page of the current rules. A node gets a larger page of an earlier rules version by sync. |
| A query's wait for the state; the start-up timeout | 1 s |
| The wait for a result before `refused` or `unknown` | 100 ms and three median round trips, and at most 1 s |
| Polls of the peers' heights; their timeout | One per 100 ms, shared by the waiting queries; 3 s and four times `min_block_interval_ms` |
| Messages to the primary | One per 8 ms, of at most 4,096 ids |
| The first retry | After four times that median, and at least 100 ms and 12 times `min_block_interval_ms` |
| New primaries after failures | 4 a second, after a burst of 8 |
| A peer is not asked | For 250 ms after a refusal, and 60 s after an invalid proof |
| The optimistic budget; its penalty time | 1 MiB plus twice what executes through the node in a second; 64 s |
| Ids that clients only watch and that are fetched | 2,048, [divided among clients](../docs/api.md#how-clients-share-a-node). The others wait for the node's own state. |
| Ids that one peer may have watched | 16,384 |
| One peer's lookups of requests that have already committed | 8 a second, each of at most 2 MiB of results plus one block. Expired requests are not searched for. |
| Bytes sent to one peer, with 128 for each id that it asks for | 1 / (4 f) of `network.uplink_bytes_per_s`, and then an eighth of it for all peers together |
| One peer's responses without an awaited receipt | 1 MiB a second |
