# Keeping the last copy of a result

Status: current.

## Problem

Two documented procedures lost committed results: [replacing validators](bugs/replacements-lost-history.md), and [repairing damaged results](bugs/damaged-results-not-recomputed.md). Both relied on the operator.
A fix could add no type of peer message, because nodes of 0.5.0 must still take part. The rejected options were not built.

## Replacements

| Option | Verdict |
|---|---|
| Only a stricter documented step | One impatient operator still loses the history |
| Report `voting` only after the backfill | The same, and monitoring would count a voter as down for hours |
| Keep the links to a replaced key until its history is copied | A stolen key would keep its access, and the operator can still stop that node |
| A validator that is backfilling refuses the closing block | Each leader would propose it and lose its term, for the whole backfill. Faulty validators could cause that by withholding their votes |
| **Validators hold the change until a quorum has the history** | Chosen |

A validator that lacks history already asks every peer for it each second, in 0.5.0 too. So a peer is a holder if it is connected, and for 5 s has asked neither for a snapshot nor for heights that this node has. A validator that is
itself backfilling cannot tell, and holds the change. A quorum of holders has f + 1 honest ones, and one change replaces at most max(1, f/3) keys, so an honest copy remains. Up to f false requests block nothing while the others are complete.

That first rule also blocked the replacement of a dead validator while one of four was backfilling, which can take days (`backfill_blocks_replacement_of_dead_validator`), and let f validators block their own by asking for history.
Replacing a validator that is no holder removes no complete copy, so it now needs only f + 1 holders. With fewer, a disconnected validator may have the last honest copy, and the change still waits.

The gateway refuses a change that would wait, which gives the operator the cause and spares the replaced validator its drain. Leaders check again, for changes that were submitted together.

### Archives

That rule also counted a validator that prunes as a holder, so replacing the only *archive*, a validator without a retention limit, lost 1,294 heights (`replaced_archive_validator_loses_history`).
The rule is now: **a possible archive is replaced only if a complete one remains.**

- Every validator is a *possible* archive, unless it has reported a limit or has been disconnected for 10 minutes while the observer had a quorum's links. So a restarted observer needs no stored state.
- An archive is *complete* if it is connected and reports that it has caught up and lacks no height, or has found no source for its gaps for 10 minutes.

| How a validator learns who the archives are | Verdict |
|---|---|
| Protect the validator with the longest retention | With different disk sizes, one validator could never be replaced, for heights that it prunes anyway |
| A validator with a limit marks each link, and the rest is inferred from links and requests | Built first. It [lost history](bugs/last-archive-replaced.md) in about eight ways, and each patch of the inference broke another case |
| Each validator reports its ranges of heights | A faulty one claims heights that are lost everywhere, so this needs the same timeout, and then adds nothing |
| A new message type | 0.5.0 closes the link, and the handshake has no field for features |
| **A `HistoryReport` inside an unsolicited response** | Chosen. 0.5.0 ignores it. Where nobody prunes, only a validator that backfills sends one |

| A voter accepts a replacement | Verdict |
|---|---|
| Always | Built first. A faulty leader, or one of 0.5.0, replaces the last archive |
| If its own view permits it | A faulty validator reports a limit to the leader alone, and gets it demoted. So does a voter that has restarted since a validator died |
| **If its own view or those of f + 1 permit it, while a leader needs a quorum's** | Chosen. The quorum has f + 1 honest validators, whose views every voter gets, and f + 1 views include an honest one |

Views carry their epoch, so that two archives cannot be replaced in turn by the same views. A voter also uses the views of the last 5 s, because a faulty validator could change its report just as the leader proposes.

A false claim to be the last archive cannot be told from a true one. It ends 10 minutes after any honest validator has removed its limits and found nothing to download.
A false claim to be a complete successor stays open. Requiring f + 1 successors would take 34 archives of 100, and a challenge proves nothing, because the claimant can fetch the answer from the real archive, or erase its copy afterwards.

### Peers on new links

A peer counted as a holder from the start of its link, [before it could show a gap](bugs/connecting-peer-counted-as-holder.md).

| When a peer on a new link becomes a holder | Verdict |
|---|---|
| When it reports a complete history | 0.5.0 reports nothing, so it would need a timer too, and every link would carry another message |
| At once, unless it had a gap when its last link ended | It misses the empty successor, and an observer that has restarted |
| 5 s after the link starts | A node asks for history only after it has opened its storage and caught up, which can take minutes |
| **5 s after its first `CommitAnnouncement` and its last `GapRequest`** | Chosen. 0.5.0 sends both |

Until then it counts like a disconnected validator, so it can be replaced with f + 1 holders, unless it may be the last complete archive. A link that starts while this node has no block is exempt, so a new chain does not wait.
A restarted node requests nothing while it restores its own snapshot, so after 2.5 s it sends a `HistoryReport`, and is no holder until it reports the end of its backfill.

### The drain of a waiting change

| The replaced validator | Verdict |
|---|---|
| Drains until the deadline | It [refused all orders](bugs/waiting-replacement-refused-orders.md) for a whole backfill |
| Drains only while it would propose the change itself | Leaders can have another view. After a partition, or while it backfills, they would replace it with undrained orders |
| **Also drains for 8 s after the change, a new link, a change of holders or a closing block** | Chosen. If the change has not committed by then, the leaders hold it too |

Leaders start their hold of 1 s again when the wait ends. A leader of 0.5.0 does not.

### Leaders that do not wait

A faulty leader, or one of 0.5.0, could [propose a signed change early](bugs/early-replacement-retired-last-holders.md), so voters check too.

| A voter refuses | Verdict |
|---|---|
| Whatever it would not propose | One backfilling validator and f that withhold their votes, or one false claim to be an archive, would get every honest leader demoted while the change waits |
| The same, and leaders pause after a failed proposal | A faulty leader could then delay its own replacement by failing such proposals |
| **A change that replaces a holder and leaves at most f others** | Chosen. It is exactly the case in which no honest copy may remain |

An honest leader proposes only while at most f honest validators lack the history, and a refusal needs 2f + 1 − k validators that show a gap or are disconnected, where k is the number of replaced keys. So faulty validators need f + 1 − k
honest ones without the history, 23 of 100, to cost an honest leader its term. No rule avoids that: with four validators, a backfilling one sees the same if the leader is faulty and the second gap is real, or if the leader is honest and that gap is a lie.

No node can keep an operator from erasing its disk, or from setting a limit on the last archive.

## Damaged results

| Option | Verdict |
|---|---|
| Restart, and replay from genesis in the node's own state | The node is down for the whole replay, and all nodes that share the damage at once |
| Keep older snapshots to start from | It needs a new disk format, and a snapshot every few hours for ever |
| Replay on the history reader's thread | It would delay the peers that are catching up |
| **A component of its own, with a second state** | Chosen. It shares `OfflineExecution` with `furrow inspect` |

Sync names the heights that no peer serves and whose blocks are all stored. The replayer reads 1 MiB at a time, and stores results only once they match the certified header. A mismatch ends the replay, not the node.
The time grows with the height of the damage, and a restart begins again. A node that has pruned its first blocks cannot recompute anything below its snapshot.
