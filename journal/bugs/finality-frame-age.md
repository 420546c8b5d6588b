# Finality frames hid the age of a resumed stream

**Found by** the independent, model-run gateway test as a lead, and reproduced by the client test. The documented rule gave an age below 1 s while the connection delivered frames that were 10 s old.

**Cause.** `finality` frames always proved the node's latest block.

**Fix.** The frames of a scan that is over a second behind are preceded by the proof of their own block, and the periodic frames pause meanwhile. Withholding fresh frames alone
cannot work: the first is sent at `configure`, before the cursor is known, and another stream's empty frames need them. The heights of `finality` frames can therefore fall.

The independent, model-run review then showed that a live stream's heartbeat on the same connection hid the age again, until the next scan. The oldest stream's proof is now
repeated directly after the frames that needed a later one. The later proof cannot be omitted: an empty frame must not exceed the last proven height, and an idle stream must
get a frame every 2 s, or clients leave the server.

Release 0.3.0 said that a server cannot make the age look smaller. That never held for a faulty server. A certificate covers a block, not a connection, so a server can send
each new certificate while it delays a stream, and no proof shows that a block has nothing for a stream. What it cannot change is the time of a proven block. The manual now
says that, and tells clients to compare each stream's height with the highest proven one, as the Python client does.

**Tests.** `StreamTest.ShowsTheAgeOfResumedContentInItsFinalityFrames` and `StreamTest.RepeatsTheAgeOfAResumedStreamAfterAnotherStreamsProof`.

**Cost.** Up to two certificates for each scan of 256 blocks, for clients that ask for `finality` frames.
