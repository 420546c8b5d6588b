# Keeping the last copy of a result

Status: current.

## Problem

Two documented procedures lost committed results: [replacing validators](bugs/replacements-lost-history.md), and [repairing damaged results](bugs/damaged-results-not-recomputed.md). Both relied on the operator.
A fix could add no peer message, because nodes of 0.5.0 must still take part. The rejected options were not built.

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

It also counted a validator that prunes as a holder, so replacing the only *archive*, a validator without a retention limit, lost 1,294 heights (`replaced_archive_validator_loses_history`). Now no change replaces all complete archives.

| How a validator learns who the archives are | Verdict |
|---|---|
| Ask every peer for its limits | A request and an answer on every link, also where nobody prunes |
| Protect the validator with the longest retention | With different disk sizes, one validator could never be replaced, for heights that it prunes anyway |
| **A validator with a limit sends a `HistoryRequest` without gaps on each link** | Chosen. 0.5.0 answers it as unavailable. |

The cost: where all others prune, the archive's key is replaced only after another validator has copied its history, or after it has set a limit or disconnected. The claim is not verified, so a faulty validator can delay its own replacement
there, until another validator runs without limits. Verifying it would not help, because a faulty validator can really hold the last copy.

### Peers on new links

A peer counted as a holder from the start of its link, [before it could show a gap](bugs/connecting-peer-counted-as-holder.md).

| When a peer on a new link becomes a holder | Verdict |
|---|---|
| When it reports a complete history | 0.5.0 reports nothing, so it would need a timer too, and every link would carry another message |
| At once, unless it had a gap when its last link ended | It misses the empty successor, and an observer that has restarted |
| 5 s after the link starts | A node asks for history only after it has opened its storage and caught up, which can take minutes |
| **5 s after its first `CommitAnnouncement` and its last `GapRequest`** | Chosen. 0.5.0 sends both |

Until then it counts like a disconnected validator, so it can be replaced with f + 1 holders, unless it may be the last complete archive. A link that starts while this node has no block is exempt, so a new chain does not wait.
A restarted node sends nothing while it restores its own snapshot. If that takes over 5 s, it counts as a holder until its next request.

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

Three limits remain. A faulty leader can replace the last archive early, because a voter cannot verify who the archives are. A validator of 0.5.0, or a faulty one, counts as an archive whatever it retains. And no node can keep an operator from
erasing its disk. The documented steps cover all three.

## Damaged results

| Option | Verdict |
|---|---|
| Restart, and replay from genesis in the node's own state | The node is down for the whole replay, and all nodes that share the damage at once |
| Keep older snapshots to start from | It needs a new disk format, and a snapshot every few hours for ever |
| Replay on the history reader's thread | It would delay the peers that are catching up |
| **A component of its own, with a second state** | Chosen. It shares `OfflineExecution` with `furrow inspect` |

Sync names the heights that no peer serves and whose blocks are all stored. The replayer reads 1 MiB at a time, and stores results only once they match the certified header. A mismatch ends the replay, not the node.
The time grows with the height of the damage, and a restart begins again. A node that has pruned its first blocks cannot recompute anything below its snapshot.
