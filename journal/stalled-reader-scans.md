# One stalled reader slowed every resumed stream

**Found by** the independent, model-run gateway review. One address left 70 MiB unread. 2,000 other streams then caught up in 12.3 s instead of 2.1 s, and at 20,000 orders a second not within 30 s.

**Cause.** Output counted as scarce for everyone above a quarter of the listener's limit, which cut each scan from 2 MiB to 16 KiB per connection.

**Fix.** Scarcity is decided for each connection, and another address or account counts towards it for at most 1/128 of the limit. Ignoring the rest is safe, because at the limit the largest user loses a connection.
Counting only a client's own output was rejected: thousands of honest readers, each with one scan unsent, would together reach the limit. Seventeen stalled addresses therefore still shrink all scans (the expected failure in `ShareTest.MakesOutputScarceOnlyForStalledReaders`).

**Test.** `ScarceOutputTest.KeepsTheScanSizeOfOtherClientsDespiteAStalledReader`.

**Cost.** Two additions at each level of the share tree when a connection's unsent output changes.
