# Finality frames hid the age of a resumed stream

**Found by** the independent, model-run gateway test as a lead, and reproduced by the client test. The documented rule gave an age below 1 s while the connection delivered frames that were 10 s old.

**Cause.** `finality` frames always proved the node's latest block.

**Fix.** The frames of a scan that is over a second behind are preceded by the proof of their own block, and the periodic frames pause meanwhile. Withholding fresh frames alone
cannot work: the first is sent at `configure`, before the cursor is known, and another stream's empty frames need them. The heights of `finality` frames can therefore fall.

**Test.** `StreamTest.ShowsTheAgeOfResumedContentInItsFinalityFrames`.

**Cost.** Up to two certificates for each scan of 256 blocks, for clients that ask for `finality` frames.
