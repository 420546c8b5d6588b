# The checker allowed summed book frames for a reader that kept up

**Found by** the independent, model-run review of the tests.

**Cause.** A node sums a book stream's blocks only while over 256 KiB of the connection's output is unsent. The checker once reported that as a violation of `complete_streams`,
and then allowed it on any connection that had ever received 256 KiB.

**Fix.** Every summed frame is a violation again. The recorder reads books without proofs on a connection of their own, where no other stream's history can cause a backlog.

A first fix required 256 KiB since the first summed block's time, less the clock skew. That still excused any reader of over 256 KiB in 2 s.

**Test.** `test_detects_book_frame_that_sums_blocks`.

**Cost.** None.
