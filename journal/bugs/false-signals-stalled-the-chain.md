# False upgrade signals could stall the chain

Found by reading docs/upgrading.md, which admitted it, and reproduced by the two tests below.

**Three causes.**

1. Only the leader counted signals. A faulty one could activate a version as soon as f + 1 honest validators had it, whatever `min_signal_count` was. The other honest ones then exited.
2. False signals made each upgraded leader propose an activation that got no quorum: 46 view changes in 20 s with seven validators.
3. The default `min_signal_count` was 84 of 100. With 33 false signals, 16 honest validators exited at the activation, and the other 51 were no quorum.

**Fix.** Voters count signals too, so a committed activation proves that some honest validator saw `min_signal_count` of them. A leader counts only signals that are 1 s old, so that
the voters have them. After an activation's closing block, no validator that saw it proposes one for 10 s. The default is n.

**What cannot be fixed.** Suppose that a version activates while s validators do not signal. To the others, a run in which those s have crashed is the same as one in which they are honest and
outdated, and f of the signals are false. In the second run only n − f − s honest validators go on, which is no quorum. So either one silent validator can postpone an activation, or
an activation can halt the chain. The default takes the first, and operators who know that the silent ones are down sign a lower count.

Making voters agree on the signals, with a second round of "ready" messages, was not built: a rollback must retract a signal, and such a round latches.

**Tests.** `RollingUpgradeTest.ALeadersSignalCountActivatesNothingAndRarelyCostsATerm` and `RollingUpgradeTest.FalseSignalsCostOneTermInTenSeconds`.

**Cost.** An activation starts 1 s later, and 10 s later if its closing block is abandoned. While one waits, faulty validators that signal only to leaders can make one term in 10 s fail, which demotes its leader.
