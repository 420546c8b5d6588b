# A replay lost fills to the work limit

Status: current.

The independent, model-run client test replayed 200 consecutive orders of one account, with 100 fills each. `furrow replay` wrote 17,600 fills and exited with 0.
It put up to 255 rows in a request, and rules version 4 gives a request 16,000 units of work.

A request now has at most 16 rows that can take liquidity, which costs up to 16 times as many signatures. Many requests can still exhaust a block's work. The command then fails and
names the line, because only a smaller `--window` avoids that. `test_replay_writes_every_fill_of_consecutive_sweeps` and `test_replay_fails_if_the_work_limit_of_a_block_truncates_a_row`
fail without the fix.
