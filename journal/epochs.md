# Ending an epoch

## Problem

Nothing in the genesis could change. An operator who left used up one of the f faults for good, and a leaked key could not be replaced.
[docs/epochs.md](../docs/epochs.md) has the rules that came out of this.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where an epoch ends | A closing block that declares itself, and empty descendants | An executed reconfiguration, as in Diem: voters have not executed a block's parent |
| How a voter knows that it is past the closing block | A marker in `VoteData::demotions` | Reading the ancestors: a validator that restored a snapshot at that block does not have it. A new field would change the bytes of every proof. |
| What switches in consensus | The roles are destroyed and created again. The pipeline, links, clock and safety record stay. | Resetting each role in place: heights can repeat in the next epoch, so each new member of a role would need a reset too |
| Messages of a peer that has switched first | Dropped. The peer repeats them when this validator announces the epoch, with the code for a new link. | A buffer for each peer: another queue that faulty validators can fill. The repeat costs one round trip. |
| Links to replaced keys | Closed before any component learns of the epoch | Tagging each link with its key's epoch, and filtering in four components |
| How a new node finds its peers | It trusts the keys that it knows, and sync brings the proofs. `epochs_file` serves when all keys have changed. | Proofs in the handshake: strangers could then cause signature checks |
| How clients learn of an epoch | They fetch proofs when a certificate fails | A new frame: each new connection would need the whole list |
| Evidence of equivocation | The gateways pass it on, on the bulk lane | Consensus messages: 33 reports on each new link would count against the control lane's rate limit |

## What the tests found

| Symptom | Cause | Rule |
|---|---|---|
| No order committed for 5 s | Each epoch's first block closed it again. 33 operators have 132 changes without a quorum. | The closing block's parent must commit a block |
| An honest validator was demoted again | The closing block followed a view change, and carried its parent's older demotions | The same rule |
| A restarted validator never voted | It repeated its query in each epoch, and each epoch ended during its abstention | An epoch has at least two whole terms |
| Orders were refused for 200 ms after a boundary | Peers that had not switched dropped the repeated query | The query is sent again on their announcement, and a repeat refuses no orders |
| A certificate of epoch 1 was sent in epoch 0 | A bit flip in the `epochs` file, with an intact safety record | The stored certificates are verified at each start |
| A commit gap of 144 ms after a key change | The new process led a term with a link to only one peer, which did not suspect it | After epoch 0, a leader that is starting announces a suspicion itself. Epoch 0 would gain from it too, but it has not been swept there. |
| 5 of 2,735 orders did not execute | The replaced validator had accepted them when its links closed | It refuses requests once it holds the change, and leaders wait 1 s |
| Rarely, an accepted order was skipped | The client resent a refused order to another validator, where it overtook its session's accepted one | The replaced validator holds its refusals until its accepted requests have committed |
| In 2 of 4 runs of the process test with that rule, an order through a follower was skipped | The follower got the held refusal before the report that moves it to another upstream, and accepted the session's next order | Followers get the report when the drain starts |
| An epoch's first, honest leader was demoted (seeds 505815 and 506018) | A liar gave the first QC to a validator that had switched late. That one no longer voted, and the leader lacked a quorum. | A validator forwards that QC to the leader unless it has voted. The same for every height was not tried: it would add messages to ordinary rounds. |
| After wrong addresses in a change and a restart, no quorum could connect | A change's address replaced that of `peers.json`, and only another change could correct it | Every fourth failed attempt uses the address of `peers.json` |

## Cost

A boundary takes three empty rounds, an fsync and up to one round trip, and the next commit three more rounds. Four validators on one shared
machine, at 1,000 orders/s with 50 ms blocks when idle, had a longest commit gap of 55 ms while each was replaced in turn. Under other load on that machine,
the same run had 233 ms.

At 20,000 orders/s, 5 to a request, four validators and the load shared three cores of a busy machine. Each of three runs listed a market, traded in it, delisted it with open positions,
replaced the bridge's keys and replaced every validator, two of them with an empty disk. All 573,760, 496,695 and 490,530 orders committed. The longest commit gaps, restarts included, were 171, 181 and 52 ms.

## Sweeps

`furrow-sim --scenario epochs`, with changes of the exchange and activations of a rules version:

| Seeds | Failures |
|---|---|
| 500000 to 509999: 98,855 epochs, 44,382 changes of the exchange, 3,619 activations | Four honest leaders were demoted. Forwarding the epoch's first QC fixed three; 503235 is a known issue. |
| 600000 to 609999, after that fix | 605064, 607323 and 608266 demote an honest leader, none at an epoch's first height. Their cause was not found. 602475 lost a reported commit on one node. |

In 602475, pruning had removed every commit up to the snapshot, so a start could not derive the next commit from the safety record. A start now also derives the snapshot's child.
The first guess, to use the pruned height, failed: that was 0 after the power loss.

The groups of directed tests are in `epoch_test.cpp`, `epoch_fault_test.cpp` and `rolling_upgrade_test.cpp`. Changing `term_length` at a boundary was not built: `Chain::get_term` divides by it, in components that keep epoch 0's `Chain`.
