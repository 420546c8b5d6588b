# An isolated validator presented an old state as current

Status: the fix is superseded by [quorum-polls](../quorum-polls.md).

**Found by** the independent, model-run client test and gateway review. A validator that had lost its peers gave an old balance and an open order for as long as the partition lasted.

**Cause.** A validator refused queries only once it knew of later commits. Neither an isolated validator nor one that has just been resumed knows of any.

**Fix.** With a block older than 2 s and four block intervals, a validator refuses queries of the current state and subscriptions without a cursor in two cases: the validators
to which it has no link are a quorum, or its process was paused for that long within that time. Otherwise every commit needs a linked peer's vote, so the chain has halted and the state is current.

That first rule left a case. A validator with 33 to 65 links, some to liars that vote with the other side of a partition, sees exactly what it sees in a halt, so no rule can answer in one
and refuse in the other. A validator with an old block therefore now refuses whenever it lacks a quorum or sees no certificates. Refusing everyone was rejected, because no trader could then read a balance
while 34 of 100 validators are down: `allow_stalled=true` selects the first rule. Both clients and the web page set it, and say that the chain has halted.

**Tests.** `OldStateTest`, and `test_resumed_validator_presents_no_old_state` and `test_validator_whose_only_peer_hides_commits_presents_no_old_state` in `tests/process/test_api.py`.

**Cost.** From 3 s into a halt, queries without `allow_stalled` and subscriptions without a cursor are refused. While a quorum is down, all queries of the current state are.

**Two later leads** of the cluster test. A suspension of the machine stops the monotonic clock, so the system clock now shows a pause too (`EnvironmentTest.DetectsASuspension*`). A restart forgets the height of the
receipts that the node had fetched from peers, so for 3 s it serves no state from before the start (`StartingNodeTest.PresentsNoStateFromBeforeItsRestart`). That delays readiness by up to 1 s on an idle chain.
