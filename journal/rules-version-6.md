# Rules version 6 shares its code with version 5

Status: current.

## Problem

Sixteen fixes change results. Release 0.5.0 promised that its chains reach the next version without a pause, and their old blocks must replay. Each earlier version is a frozen copy of
`src/exchange` with a conversion of the state.

## Options

| Question | Option | Verdict |
|---|---|---|
| The old rules | Another frozen copy | About 10,000 lines, and a conversion of seconds on all validators at one height. Fixes of caches and indexes would have to be made twice |
| | Each changed rule tests the version | Chosen. It takes about 20 tests. The new fields lie in reserved bytes, and the two new tables after the others, which version 5 leaves 0 |
| The version of epoch 0 | A new member of the genesis | It changes the record and each client's parser |
| | Activate 6 on every new chain | A default chain would have the bugs until its operators act |
| | The genesis `format_version` | Chosen. 4 gives version 5, and 5 gives version 6. The chain id covers it |
| Chains of 0.1.0 to 0.4.0 | Convert straight to 6 | Their genesis does not tell whether 0.5.0 has run them, so they take version 5 and activate 6 |
| Where a rule reads the version | The block's options | The gateway applies some of the rules to a committed view, which has none |
| | The globals | Chosen. Version 5 does not write the field, which keeps its state hashes |

The disk format stays 5. A node stores an activation's proof before any block of the new rules, and release 0.5.0 stops at that proof. The activation starts no snapshot, because nothing is converted.

## What guards version 5

- Digests of random histories, computed with the libraries of release 0.5.0: 200 seeds in each test run, and 3,000 by hand.
- An archived network of that release, which `test_upgrade.py` replays, resumes and activates.
- Both reference models have both versions. The C++ one is compared under version 5, under 6, and across the activation.

## A loaded chain of release 0.5.0

Four validators and a follower of the released binary ran on four shared cores, with 3,000 orders/s and a stream of random brackets, trigger orders and replaces. They were upgraded one at a time, one was
rolled back and upgraded again, and version 6 was activated at height 2,623.

| | Result |
|---|---|
| Orders committed | 60,600 of 60,600, with none refused |
| Longest time between two blocks around the activation | 17 ms |
| The independent checker, with its model | No violation |
| `furrow inspect verify --replay` | Valid |
| The released binary on that directory | Exits with 11 |

## Cost

`exchange_benchmark` with 100,000 single actions a block and 2 million resting orders gave 1,063, 855 and 977 ns per action for release 0.5.0, and 942, 1,212 and 934 for version 6. The runs alternated on
four cores of a machine with a load average of about 70, so they exclude only a large cost. Firing 100,000 stop-losses took 1.4 to 2.0 s and 1.3 to 2.0 s.
