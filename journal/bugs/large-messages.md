# Large results exhausted the memory, or could not be sent

**Found by** the independent, model-run gateway test.

- One request that filled 2,000 subscribed makers raised the node's peak memory from 60 to 3,246 MiB, and 1,141 of the makers lost their connection.
- No validator could stream or page through a block of 560,000 fills. Its 280 MB of JSON exceeded `max_total_output_bytes`, so the connection was closed before the first byte.

**Cause.** Each frame was encoded whole and copied to its connection. Every maker's frame held the same page, and `StreamBlock` cached them all, uncounted.

**Options.**

| Option | Outcome |
|---|---|
| Split frames and pages, with a cursor inside a block | Rejected. A proof still needs the whole page, and every client would change. |
| Build frames only while the total has room | Rejected as the only measure. Stalled connections could hold that room and stop everyone's streams. |
| Refer to the block's results from the queue | Rejected. A frame of 20 kB would retain a block of megabytes, so the limit on output would close the wrong connections. |
| Share large fields by content, and render on demand | Chosen. The API is unchanged, and it also covers receipts, lookups and queries. |

**Fix.** [gateway.md](../../docs/gateway.md#large-messages) has the rules. The sweep now raises the peak from 62 to 153 MiB and closes no connection.
`events=false` spares clients that read proofs four fifths of a history page.

A first version also made a stream wait for the socket after a large frame of an earlier block. A client that never read then never got `slow_reader`, which
`SlowReaderTest` showed. Only frames of the same block wait now. `OutputLimitTest` committed 120 equal pages, which are now stored once, so its blocks got distinct fills.

**Tests.** `LargeResultTest`, with output limits far below the size of the results.

**Cost.** Lists of 1,024 elements or more are rendered as JSON on the I/O thread, in fair time slices, for each receiver.

**The first byte.** A first version rendered such a list twice over HTTP, first for `Content-Length`. With 2,000 simultaneous `/trades` queries for a block of 10,000 fills, the first byte took 6 and 11 s
in two runs on a loaded machine (0.3.0: 1.3 s). Such responses are now chunked: `LargeResultTest.SendsALongJsonListWithoutComputingItsLengthFirst`.

**What remains.** The largest message first counted for at most half of `max_total_output_bytes`. It now counts whole up to 7/8 of it, or 224 MiB of binary content. A larger one, which only blocks before rules
version 4 can cause, still exceeds the limit (the expected failure `ShareTest.CountsAllOfAMessageTowardsTheOutputLimit`). A page is read and hashed whole, so a page above the limit
is either held in memory or never served, and a committed result must be served.

No smaller rule fixes it. Counting the message whole closes its connection before the first byte, which was the original bug. Rendering it from the disk in pieces would only move the memory,
because the history reader decodes and caches a block's results whole. Only one message is discounted, so the counted output exceeds the limit by at most that message minus 128 MiB.
