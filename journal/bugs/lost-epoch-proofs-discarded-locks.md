# A validator that had lost epoch proofs discarded its lock and signed in a closed epoch

Status: fixed. Found by `epochs_damage`, on real processes.

**Symptom.** Three of four validators restarted without their `epochs` files, from snapshots above the closing block. They reported `voting` with `locked_height` 0 at a committed height of 406, and formed timeout certificates of epoch 0 for 30 terms.
No block was certified there, because none extended their committed block. But a quorum had lost its locks and highest certificates of the open epoch.

**Cause.** `EpochSwitcher` took each stored certificate that the current epoch had not signed for one of an earlier epoch, and reset the safety record.

**Fix.** If no known epoch has signed it, the record stays unloaded, so the validator signs nothing. It logs the cause, and loads the record unchanged once its own log, a peer or `epochs_file` supplies the proofs.

**Test.** `test_a_quorum_without_epochs_files_keeps_its_locks_and_waits_for_the_proofs`.

**Cost.** A start right after an epoch change verifies one more certificate. After such damage, it verifies one for each known epoch.
