# Client input reached assertions in Beast

**Found by** the independent, model-run test of the node's threads and libraries. Two inputs, neither of which needs a key, ended the process with SIGABRT.

1. An empty chunked body that arrives as `0\r\n`, `\r`, `\n`. Beast 1.81 notes the last chunk at 3 bytes, and asserts that the next call has 5.
2. A slow reader that is closed while its read is paused inside a large message. `async_close` reads and discards the rest of the frame, and the next
   `async_read_some` asserts that an unfinished message has bytes left.

**Fix.** `RequestParser` feeds Beast itself, and withholds a chunked body's input while it has fewer than 5 bytes, which no valid remainder has.
The WebSocket no longer calls `async_close`: it queues the close frame's 15 bytes and discards later writes. The read loop is then Beast's only
reader, so every end of a connection passes through `finish_reading`. That also removes the suspected leak after an error during `async_close`.
`NDEBUG` was rejected, because it would turn each assertion into undefined behavior.

**Audit.** The other assertions that input can approach were read in Boost's source.

| Assertion | Why input cannot reach it |
|---|---|
| `basic_parser::put` after completion; `put_eof` without input; `content_length` before the header | The calls are not made in those states. |
| The length of `Sec-WebSocket-Key`; control frames over 125 bytes | Beast checks both before it asserts. |
| A second close frame; the read and write locks | No read follows a failed one, and nothing but the read and the idle ping takes the locks. |
| Boost.JSON's sizes and exponents | Input has at most 1 MiB and 16 levels, and an exponent that overflows is an error. |

**Tests.** `SplitInputTest.AnswersAChunkedRequestThatArrivesByteByByte` and `ClosesASlowReaderThatIsPausedWithinAMessage`. `connection_fuzzer` splits
HTTP and WebSocket input at arbitrary bytes and between arbitrary handlers, and checks that nothing leaks and that the same HTTP requests succeed. Its first version also compared error responses, which was wrong: Beast reports a syntax error in a split header only at the header's end.

**Cost.** None.
