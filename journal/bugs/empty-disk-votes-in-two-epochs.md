# A validator with an empty disk can vote at one height in two epochs

Status: open. Suspected by reading, and shown by `EpochFaultTest.AValidatorWithAnEmptyDiskVotesAtNoHeightInTwoEpochs`, which is expected to fail.

**Symptom.** After an outage of 150 terms at a boundary, a validator lost its disk just after the next epoch had started. It then voted again at 31 heights under rules version 5, and at 32 under version 6 with the skip requests dropped.
The votes have different epoch ids, so they belong to no common certificate, and the simulator's other checks passed.

**Cause.** The start-up rule abstains for two terms from the current one. At a boundary the current term falls back to the closing block's, below the forgotten votes for its descendants.

**A fix that was designed and not built.** While the epoch has no QC, abstain up to the answers' `max_opened_term`, which the query now uses only to shorten the abstention. One faulty answer can raise that term without limit.
So the bound must not be stored, must end one term after the first QC, and the query must repeat until enough honest answers lower it. Without the last, one faulty validator could halt a chain whose validators restart at a boundary.
