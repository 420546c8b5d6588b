# Empty WebSocket fragments were read without a limit

**Found by** reading Beast's read loop, and raised again by the independent, model-run gateway review.

**Cause.** Beast skips an empty fragment that is not final and reads on without returning, so the fair scheduler and every input limit missed that input.

**Fix.** A connection compares the bytes read from its socket with those that Beast has reported, allows 32 bytes of framing for each reported frame, and closes at a difference of 16 KiB.

**Test.** `SplitInputTest.LimitsEmptyWebSocketFragments`.

**Cost.** One indirect call for each read.
