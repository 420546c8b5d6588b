# An endless HTTP header exhausted the memory

**Found by** the independent, model-run gateway test: 48 MiB of 4-byte fields took 791 MiB in 4 s, with `gateway_input_bytes` at 0.

**Cause.** Beast's `header_limit` bounds the unparsed bytes of one call. Fields are consumed whenever a read ends just inside the next one, so the limit never applied.

**Fix.** `RequestParser` counts the whole header, and charges it, with 80 bytes a field, and the read buffer to `max_total_input_bytes`. The same mistake was in three more places:

- Chunk extensions had a limit per chunk only. A chunked body's framing now has a total.
- A transfer coding other than `chunked` was taken for an empty body, and the body for the next request. It is now `malformed`.
- A connection that was closed for its input kept that input, uncounted, while its job waited for the parser thread. A WebSocket now frees it, and
  HTTP bodies in that queue have their own total. Parser jobs and history scans also counted as queued queries without being limited as such, so that
  they could get every query refused. A connection has at most one of each, and they no longer count there.

**Tests.** `SplitInputTest.LimitsTheWholeHeader`, `LimitsChunkExtensionsAndTheTrailer` and `RefusesAnUnsupportedTransferCoding`, and `connection_fuzzer`.

**Cost.** One copy of each WebSocket message that goes to the parser thread.
