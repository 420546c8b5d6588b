# A validator with an empty disk voted at one height in two epochs

Status: fixed. Suspected by reading, and shown by `EpochFaultTest.AValidatorWithAnEmptyDiskVotesAtNoHeightInTwoEpochs`.

**Symptom.** After an outage of 150 terms at a boundary, a validator lost its disk just after the next epoch had started. It then voted again at 31 heights under rules version 5, and at 32 under version 6 with the skip requests dropped.
The votes have different epoch ids, so they belong to no common certificate. The simulator's check of double votes exempted replaced disks; it no longer does.

**Cause.** The start-up rule abstained for two terms from the current one. At a boundary the current term falls back to the closing block's, below the forgotten votes for its descendants.

**Fix.** A validator whose query ends in a later epoch without a QC signs no vote or proposal up to term B (`max_forgotten_term_`). B is the lower of S, the term that quorum − 1 answers to one query do not exceed, and the term of the first QC that it learns.
No message or record changes: 0.5.0 already reports `max_opened_term`, and keeps it across a boundary.

## Why it is safe

Let V have forgotten a signature in term t of an earlier epoch, with t above the current epoch's first term. A QC or TC of that epoch, C, opened t; a skip certificate opens no height. V counts among the f, so C shares an honest signer H other than V with any other quorum, or with any quorum − 1 of V's peers.

1. **t ≤ S.** H stored its vote or timeout before it signed C. `last_voted_height` and `first_signing_term` survive boundaries and restarts, so H answers with a `max_opened_term` of at least t. That holds for each query by itself, so the lowest S of all queries is a bound.
2. **t ≤ the term c of any QC of this epoch.** H voted in c. It votes only above its last voted height and after its last timeout, so its signature in C is from an earlier height or term, and C opens at most c.
3. **H may itself have lost its disk or changed its key.** It counts among the f until it votes again. It does so only above its own B, which by induction is at least t, and it stores that vote.
4. **A later boundary can drop B,** because the closing block has a QC, so by 2 the next epoch's first term is above t.

## Why it is live

One faulty answer can make S arbitrarily large, so B is never stored and never reported to peers. If a QC can form without V, it ends the abstention after that term. Otherwise V is needed, so quorum − 1 honest peers are connected.
V repeats the query 200 ms after each new link and every 2 s, and their answers lower S to a term that an honest validator has reached. V signs timeouts and repeats skip requests meanwhile.

**Tests.** The test above, `ExtendedAbstentionTest` for both ways to end a false bound, and the planted bug `earlier_epochs_terms_not_abstained`.

**Cost.** A validator that starts between a boundary and the epoch's first QC abstains for one more term if its peers have restarted too, because they report their own abstention.
