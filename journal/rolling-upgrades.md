# Rolling upgrades

Status: current. [docs/upgrading.md](../docs/upgrading.md#later-releases-without-a-pause) has the steps. The options were compared by reasoning, and only the chosen ones were built.

## Problem

Each release refused the previous one's links and blocks, so every upgrade paused the chain until a quorum had switched. The release that is
replaced must already know how its successor takes over, so the mechanism cannot wait for the next rules version.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides | A quorum of operators signs an ordinary change | Automatic activation by 84 validator keys: the 84th installation would end every operator's chance to roll back, and a signature would outlive its signer's rollback |
| What a signal is | An unsigned message that lasts as long as its link | A field of votes: it would change the bytes of every proof |
| Who counts signals | The leader | Voters: liars that signal only to the leader would get it demoted. The gateway alone: one faulty validator could gossip the signed change early. |
| What voters check | That their own program supports the version | Nothing: one faulty leader could then activate a version that nobody runs, and stop every node for good |
| Where an outdated node stops | In storage, after the fsync of the proof and before any component learns of the epoch | At the first block of the new version: consensus would already sign in that epoch |
| Blocks of a later version | They decode | A decoding error closes the link, possibly before the proof has arrived |

The executor also stops at a block or snapshot of a later version, because a damaged `epochs` file can lose the proof.
A signal is sent only by a program that is ahead of its chain, so no other run of the simulator changed.

## Results

`test_rolling_upgrade.py`, four validators and a follower on three shared cores, 1,000 orders/s: six restarts of validators, one rollback, the activation, and a
restart after it. All 8,985 orders committed, and the longest commit gap was 174 ms.

## Not solved

The test build's version differs only in the state's first page. A version with another state layout converts the state in its first block, which
delays commits by seconds at 2 million resting orders. Clients refuse the state proofs of a version that they do not know, so they upgrade first.
