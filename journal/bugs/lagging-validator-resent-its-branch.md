# A lagging validator sent its whole branch to execution again after each commit

**Found by** message counts in `furrow-sim latency --network one_site --warmup-s 1 --duration-s 4 --rate 26000 --weight 20 --entry-skew 0.8 --shared-machines --slow-hosts 10`. At 69 blocks/s, a slow host sent 570 each of `ExecuteBlock`, `StoreBlock` and `CommitBlock` per second.

**Cause.** Consensus forgot what it had sent whenever a block committed without a header of its own request, as those from sync do. Sending the branch again reset those headers, so the next commit repeated it.

**Fix.** A commit of the first block that was sent removes only that block. Execution reports every block that it refuses or drops, and consensus already resends after that.

**Result.** In that run, p99 fell from 2,130 to 1,737 ms, and the 5 uncommitted orders to none. That is one seed.

**Cost.** None.
