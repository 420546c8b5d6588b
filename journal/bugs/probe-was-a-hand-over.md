# A probe was a valid hand-over signature

Status: fixed. Found by an independent, model-run review of consensus.

**Symptom.** A leader that announced nothing got a signed `HandOver` to itself from every honest validator: 81 in 2 s of `LateLeaderTest`. If a demotion then gave that term to an honest leader, those signatures were a quorum
that took it. One sufficed if its signer had become the leader.

**Cause.** A probe was a `HandOver` that named the leader. [late-leaders.md](../late-leaders.md) assumed that no valid block can contain one, which holds only while the schedule stays.

**Fix.** `LeaderProbe` is a message of its own, signed in domain 30. Only rules version 6 sends it, so no node of 0.5.0 receives one. The cases that told probes from hand-overs are deleted. The link already authenticates the sender,
so an unsigned probe would do too; the signed one keeps the sizes and costs that were measured.

**Test.** `LateLeaderTest.ALeaderThatAnnouncesNothingCollectsNoHandOverToItself`. `LiarsThatHideTheChainFromTheNextLeadersTakeNoTerm` now counts the new message.

The changed message order made seed 25 of `furrow-sim` report that a quorum took an honest leader's term. That validator had resumed from a pause 0.5 s earlier, had missed 13 votes and lacked blocks, so it rightly answered
no probe. The stable phase had begun before it voted again, against the checker's precondition. The checker now exempts such a validator from that one check until its next vote.

**Cost.** One more peer message, and 64 bytes for each validator.
