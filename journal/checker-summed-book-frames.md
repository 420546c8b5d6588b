# The checker allowed summed book frames for a reader that kept up

**Found by** the independent, model-run review of the tests.

**Cause.** A node sums a book stream's blocks only while over 256 KiB of the connection's output is unsent. The checker once reported that as a violation of `complete_streams`,
and then allowed it on any connection that had ever received 256 KiB.

**Fix.** Over 256 KiB must have arrived between the time of the first summed block, less `max_clock_skew_ms`, and the summed frame. A recording cannot show more, because it lacks the server's send times.

**Test.** `test_book_frame_may_sum_blocks_only_behind_a_backlog[earlier_backlog]`.

**Cost.** None.
