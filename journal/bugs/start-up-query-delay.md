# Faulty peers delayed a restarted validator's query

**Found by** simulator seed 43868. The quorum needed a restarted validator, which finished its start-up query only 2.2 s after the heal. The next order committed after more than 5 s.

**Cause.** A new query replaced the previous one, so it waited three round trips to a quorum for the answers in flight. Until the last honest peer connected, that quorum included silent validators that answered heartbeats late.
They thus chose how long that peer was not asked.

**Fix.** Up to eight queries stay open, each with its own nonce, connections and count. The safety argument holds for each by itself. A new connection then needs only the fixed 200 ms between queries.
Limiting the round trip to `max_round_trip_ms` would have saved only 0.1 s in this seed.

**Test.** `ConsensusTest.RecoveryAsksANewPeerDespiteInflatedRoundTripsAndStillCountsTheEarlierQuery`.

**Cost.** On a wide-area network, a starting validator can send a few more queries while its links come up. A faulty peer that reconnects eight times restores the longer wait.
