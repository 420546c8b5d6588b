# Restoring the simulator's limits

Status: current.

## Problem

Several checks had been loosened after they failed, and three of those changes hid faults in the product: repeated batches, provoked
self-demotions and censorship.

| Loosened check | Now |
|---|---|
| The 5 s started only once a quorum voted again, and grew with each faulty term | They run from the heal. A seed in which faulty leaders exceed them is reported as a miss, not as a pass. |
| Orders could be refused after 1 s without a commit | Only during a miss |
| A restarted validator's abstention, and any refusal after 5 s without a commit, counted as a miss | Only faulty leaders' terms do. [failed-terms](failed-terms.md) has what that uncovered. |
| An honest validator could demote itself | No honest validator may be demoted. |
| The stable phase waited up to 5 s for links | It does not wait, and links redial by themselves. |
| The stable phase waited up to 30 s for every validator's execution backlog | It does not wait. No seed of over 10,000 then had a refusal or an honest leader's demotion. A [directed test](bugs/demotion-during-a-backlog.md) has one. |
| Two regression tests of hidden terms ran only without hand-overs | They run with and without. With hand-overs, 24 other seeds pass too. |
| A faulty leader's blocks could fill the disk with any declared size | They add nothing to the bound, beyond the faulty validators' budgets. |
| One behavior and 16 seeds were dropped from their tests, and one process test used only the fixed cadence | All are back. |

## Fixtures used the fixed cadence

They now use the default pacing, and the recovery tests run in both. With the default, `forged_orders` forged nothing. The liar copies
requests from inline batches when it sees `FetchPayload`, but another behavior consumed that message first. At a fixed cadence it had copied them
from broadcast batches instead.

The published censorship figures were too good for a similar reason: the liar's honest code demoted it for its own slow rounds. A liar now never hands
over, and ignores the batches that its mempool requires.
