# A backup with destroyed votes verified

**Found by** the independent, model-run operator test. One bit in a record's frame destroyed over 350 statements, and `inspect verify` and `inspect votes` exited with 0.

**Cause.** The check read only the first frame of a damaged range, and took an invalid one for a record without statements.

**Fix.** It reads every frame of the range. In a log or archive segment an invalid frame is an error, as is a segment that cannot be opened.

**Test.** `InspectTest.DamagedVoteIsInvalidWhereverTheDamageBegins`.

**Cost.** A damaged frame's type is unknown, so one that belonged to a block keeps the directory invalid after the repair, until its segment is removed.
