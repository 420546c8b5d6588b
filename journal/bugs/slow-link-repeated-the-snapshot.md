# A follower on a slow link discarded each snapshot that it had downloaded

Found by a test of real processes, `slow_snapshot_pin_expiry`: 43 MB over 319 kB/s, from one upstream.

**Symptom.** The download finished after 235 s. A few seconds later the node started another, and it never caught up.

**Wrong guesses.** The pin had not expired, and the blocks above it were retained. The gap poll had not asked for a snapshot either. A temporary log line showed the stall timer.

**Causes.**
- The stall timer allows 30 s while a request is in transit, and otherwise 3 s. A peer with an overdue request gets no further one. When a late response of headers arrives that adds nothing to the next commit,
  no request is in transit for an instant, and the timer is polled before the next one is sent. This sequence is inferred from the code and the served bytes.
- The upstream announced about 130 certificates a second to the downloading follower.

**Fix.** A useful response restarts the 3 s, up to the same 30 s, unless a peer has answered "unavailable" since the last progress. A faulty peer could already hold those 30 s by silence.
A subscriber that renews a pin gets at most four announcements a second, which alone shortened the download to 201 s. The follower now catches up about 240 s after its start.
The download takes longer than the file's size suggests, because the link's faster compression leaves 63 MB.

**Tests.** `RequestPoolTest`, and `ServerTest.SubscriberThatDownloadsASnapshotGetsFewAnnouncementsThatEndWithTheLatest`.

**Cost.** For up to 3 s after a download, a follower learns of commits up to 250 ms late.
