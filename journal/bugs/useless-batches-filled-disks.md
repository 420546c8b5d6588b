# A faulty leader's useless batches filled idle disks

Status: current. [unexecuted-requests.md](../../docs/unexecuted-requests.md#leaders) has the rules.

**Found by** the independent, model-run consensus test on 0.3.0. One leader of four made an idle chain grow by 3.8 to 6.4 GB a day; the control took 0.54 GB.

**Cause.** Voters could not tell a leader's junk from that of its senders, so its budget had to exceed those of f authors: (f + 1) × 32 KiB/s after at least 132 MiB. An exhausted leader could still add one full batch to each block.

**Fix.** Holders confirm a wasted batch's author after its commit, and a leader reserves everything else from per-sender allowances. Its budget could then fall to 1 KiB/s, and an author's to 2 KiB/s. An exhausted
leader gets no vote for a batch that the voter lacks. The case now takes 0.56 to 0.57 GB a day.

So strict a rule must never hit an honest leader, so it takes a quorum of reports, and is off if they name more than f leaders. An author's signature on every batch would replace the confirmations, but costs each
leader up to n checks before a proposal.

**Remaining.** The initial balances, and a leader's blocks until the first has executed, are a one-time cost after each restart of the honest validators. With 33 faulty validators the sustained rate is 8.8 GB a day, which is 5% of the daily load but 30 times an idle chain.

**Why the one-time cost stays.** A voter learns that a batch is useless only when its block executes, and votes do not wait for that. So a faulty author can commit as much junk as an honest one may have uncommitted, and after a restart no
history tells them apart. A minute of an idle chain is 208 kB, which is 6 kB for each of 33 faulty validators, and less than one request of 16 KiB. Smaller balances would lower the figure, but refuse the bursts of a busy validator after a restart.
Likewise a refill of an idle chain's 0.3 GB a day among 33 would give an honest validator's clients 100 bytes a second.

The case of one leader of four has a limit of 0.9 GB a day over 40 s. Most runs give 0.51 to 0.57, and the others 0.85 to 0.93. In each of 36 traced starts, the leader committed exactly two useless blocks in 15 s, 160 kB together,
and every validator saw its debt within 0.5 s. In 13 of them the random leader schedule put that one term's write after the start of the measurement.

Two more voting rules were rejected on paper. Covering missing batches from the leader budget in advance lets restarted voters refuse an honest leader's burst. Refusing batches without an expiry
would pass this case, but a faulty leader need only set one.

**Tests.** `UnexecutedRequestsTest.FaultyLeaderStopsAddingUselessBatchesToTheChain` and `BudgetsTest.LeaderIsExhaustedOnlyByAQuorumOfReportsAboutAtMostFLeaders`. `test_unexecuted_requests.py` has the one-time cost, as an expected failure.

**Cost.** After a start, a leader lists at most 8 n KiB (up to 256) of one sender without a quorum of hints before they commit. That doubles with each such commit.
