# One lagging peer made every validator exceed its retention

**Found by** [a run of 100 validators](../no-divergence-at-scale.md) at 100,000 orders/s: 8 GiB on each disk with `retention_bytes` of 3.5 GB. On one machine, the peers of a starved validator grew by 9 MiB/s to 900 MiB with a limit of 200 MB.

**Cause.** A node that asks for the size of its gap gets a lease on those heights, and each further question renews the lowest one. Only time bounded that: 10 minutes, which is 12 GB at that load. A faulty validator could do the same.

**Fix.** Leases and pins hold back at most half of `retention_bytes`, or 512 MiB if that is more.

**Test.** `RetentionTest.BlocksThatAPeerNeedsExceedTheLimitOnlyByTheAllowance`.

**Cost.** A peer that lags by more than the retention and that allowance needs a snapshot, and an archive then misses heights. With only `retention_age_s`, the bound remains 10 minutes.
