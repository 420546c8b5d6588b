# Release 0.3.0 accepted a newer data directory, and hid its blocks

**Found by** the independent, model-run operator test, before the release. One start of 0.3.0 on upgraded directories wrote segment indexes without the newer blocks, and aborted.
Back on the new release, the chain stayed halted, and no node served two thirds of the committed requests.

**Cause.** No record's layout had changed, so the disk format stayed at version 3. But 0.3.0 cannot decode a block of rules version 4, and took each for damage.

**Fix.** The disk format is version 4, which 0.3.0 refuses. A static assertion ties it to the rules version.

**Test.** `RecoveryTest.FilesHaveAFormatVersionThatReleasesWithEarlierRulesRefuse`.

**Cost.** None.
