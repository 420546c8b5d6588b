# The example oracle publisher dated old prices as current after a pause

Status: current.

An independent, model-run test stopped two `oracle_publisher.py` processes for 80 s while their pipes filled. When they resumed, prices that were over 65 s old reactivated a stale market, and orders filled.
The example dated each batch from when it read it.

It now polls its input every 50 ms, and dates a line at most 100 ms after the input was last seen empty before the line's first byte. It reads a backlog [as the command does](publisher-pause.md). The first version stopped after 32 reads, and the next independent test saw it date the rest as current.
Both cases of `test_oracle_publisher_dates_a_line_from_before_its_delay` fail without the fix. The polling also makes a non-blocking input work.

The cost: the first batch after a pause has the old date even if its last line is current, and the example needs a POSIX system for `select`. A feed that delays old lines itself is not covered, because lines have no time.
