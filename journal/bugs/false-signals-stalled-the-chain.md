# False upgrade signals can stall the chain

Status: open in part. Found by reading docs/upgrading.md, which admitted it.

**Three causes.**

1. Only the leader counts signals. A faulty one can activate a waiting version as soon as f + 1 honest validators have it, whatever `min_signal_count` is. The other honest ones then exit.
2. False signals made each upgraded leader propose an activation that got no quorum: 46 view changes in 20 s with seven validators.
3. The default `min_signal_count` is 84 of 100. With 33 false signals, 16 honest validators exit at the activation, and the other 51 are no quorum.

**Fix, of the second.** After an activation's closing block, no validator that saw it proposes one for 10 s.

**The failed first attempt.** Voters counted signals too, and the default was n. Both broke a promise, and were undone.

- `partial_signal_demotes_honest_leaders`: one of seven validators signalled to three peers only. Those proposed the activation, the others refused it, and 4 honest leaders were demoted in 35 s. Now none is.
- `one_crashed_validator_blocks_activation`: one crashed validator blocked the default activation, which is promised at 84 of 100.

**The third cannot be fixed together with that default.** Suppose that a version activates while s > 0 validators do not signal. To the others, a run in which those s have crashed is the same as one in which they are honest and
outdated, and f of the signals are false. The default must activate in the first run, so it does in the second. There only n − f − s honest validators go on, which is no quorum of n = 3f + 1. With a `min_signal_count` of n,
an honest leader proposes only when every honest validator has the version.

**The first needs signed signals.** A voter that sees f signals fewer than the leader claims cannot tell a faulty leader from f validators that signalled to the leader alone. If it refuses, it demotes an honest leader.
If it allows for f fewer, the colluders' own signals make up the rest, and the check refuses nothing. A closing block could carry signed signals, but 0.5.0 could not decode it, and a rollback cannot retract a signature.
Operators avoid this case by submitting the change only when all have upgraded.

**Tests.** `RollingUpgradeTest.FalseSignalsCostOneTermInTenSeconds`, `ASignalToOnlySomeValidatorsGetsNoLeaderDemoted`, and `FalseSignalsAndAnOutdatedValidatorFailNoTerm`, which is expected to fail.

**Cost.** An activation starts 10 s later if its closing block is abandoned. If the outdated and the faulty validators together exceed f, one term in 10 s can still fail, which demotes its leader.
