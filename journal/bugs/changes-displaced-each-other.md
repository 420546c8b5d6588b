# Waiting changes displaced each other, and each displacement was broadcast

Found by three tests of real processes: `alternating_changes_halt_chain`, `replayed_proposal_blocks_replacement` and `replaced_node_without_drain_loses_orders`.

| Symptom | Cause | Fix |
|---|---|---|
| One operator posted its own key rotations in turn, 2,000 a second, and commits stopped for up to 30 s | Each replaced the last and went to all peers, ahead of the honest validator's votes on a rate-limited lane | A sole operator's first change stays until it commits or expires, and at least 5 s, so short deadlines cause no churn either |
| Anyone could block a replacement by reposting a waiting activation | The quorum had one entry, and each replacement restarted the hold of 1 s | The quorum has 8 entries for activations and 8 for other changes, and nothing is evicted. The newest ready one is proposed. |
| A replaced validator accepted orders that then expired | Only the validator that took the submission sent the change, and its link to that one was down | Every holder sends it to the validators that it replaces, and a closing block counts as a copy |
| After that fix, a change waited for 62 s behind a partition, and 5 of 29 orders expired (`replaced_node_stops_draining_after_outage`) | The drain ended after 60 s, in case no leader had the change | It lasts until the change's deadline, and the replaced validator sends the change to all others |
| From reading: the valid changes of 31 operators put an honest peer's verification budget into debt, and the quorum's change from that peer was dropped | Valid changes were charged to the peer that passed them on | Only invalid ones are. The capacities bound the valid ones. |
| From reading: replays could fill the inbox of a stalled consensus thread, up to the abort | `SubmitChange` counted as a notification | `InboxLimit` keeps 16 different changes of each signer |

Forwarding every change to every peer was rejected: a quorum's change has 6.4 kB of signatures alone, and would cross 9,900 links. Only the replaced validators need it within the hold.
A new link gets at most four submitted changes, because each epoch repeats them, and 33 operators could otherwise have over 1,000 frames sent on each link.

**Tests.** `ChangePoolTest`, `ChangePoolCapacityTest` and `InboxLimitTest.StalledConsensusKeepsOneCopyOfAChangeAndFewOfEachSigner`. The first six fail without the fix.

**Cost.** A replaced validator gets n copies, verifies one, and sends n − 1. A sole operator can no longer override its own waiting change, which commits within about a second anyway.
A faulty leader can still ignore the hold. The replaced validator then drains only from the closing block on.
