# Every early proposal was dropped after the first epoch

Found by a test of real processes, `any_change_disables_early_proposals`.

**Symptom.** With round trips of 200 ms, a rename raised the median latency from 0.62 s to 0.9 s for good.

**Cause.** `EpochSwitcher` drops proposals whose QC is below the epoch's root. An early proposal has no certificates, so that height was 0. Every latency test ran in epoch 0.

**Fix.** The check skips early proposals. One of an earlier epoch does no harm: it is released only with the current epoch's QC of its parent, and verified then.

**Test.** `LatencyScenarioTest.ALaterEpochIsAsFastAsTheFirst` compares epochs 0 and 1 on four sites, under both commit rules and with crashes. It finds no other difference:
the medians are 245 and 248 ms, 197 and 198 ms, and 579 and 584 ms.

**Cost.** None.
