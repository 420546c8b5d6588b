# One stalled reader slowed every resumed stream

**Found by** the independent, model-run gateway review. One address left 70 MiB unread. 2,000 other streams then caught up in 12.3 s instead of 2.1 s, and at 20,000 orders a second not within 30 s.

**Cause.** Output counted as scarce for everyone above a quarter of the listener's limit, which cut each scan from 2 MiB to 16 KiB per connection.

**Fix.** Scarcity is decided for each connection. Above that quarter, the addresses and accounts with unsent output divide an eighth of the limit equally, and a client's scans fill its own share.
Ignoring what others hold beyond theirs is safe, because at the limit the largest user loses a connection.

| Rejected | Why |
|---|---|
| Count only a client's own output | Thousands of honest readers, each with one scan unsent, would together reach the limit. |
| Count each other address for at most 1/128 of the limit | The first fix. Seventeen stalled addresses still cut all scans to 16 KiB. They now leave 1.8 MiB, 100 leave 320 KiB, and from 512 a share is below one write. |

**Tests.** `ScarceOutputTest` and `ShareTest.MakesOutputScarceOnlyForStalledReaders`.

**Cost.** Two additions at each level of the share tree when a connection's unsent output changes.
