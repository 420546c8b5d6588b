# The maintenance check counted links

A peer that downloads its state has a link but does not vote. The documented check and `FurrowQuorumAtRisk` both counted links, so stopping
a validator after the check halted a chain of four for 24 s.

Certificates cannot supply the count: they hold only the fastest quorum, so a spare voter never appears in them. Votes go only to leaders. Each validator
therefore reports its own `voting` field to its peers every second, and a report lasts 3 s. Reports only on a change were rejected, because the gateway's inbox
may drop a peer's message and a frozen peer sends no change. A faulty peer can lie, but it could also vote until the maintenance begins.

Tests: `HttpTest.CountsOnlyLinkedPeersThatReportVoting`, `VotingPeersTest` and `packaging/alerts_test.yml`.
