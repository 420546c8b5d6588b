# Whether validators still diverge at full size

## The question

Release 0.5.0 lost six of 100 validators in 3 minutes at 100,000 orders/s, and one after a snapshot download with 20 million resting orders. [The level collision](bugs/price-levels-collide.md) explains the first; the second had no confirmed cause. One machine holds neither 100 validators at that rate nor 100 states of that size. So: with the fix, does any of 100 validators exit or diverge in 5 minutes at 100,000 orders/s, or at the daily load on 20 million resting orders while disks are replaced?

## The runs

100 validators shared 34 virtual machines of 8 vCPUs, about 3 ms apart, and four more machines ran `furrow bench`. The hosts took 3 to 31% of a machine's processor time, about 12% at the median. The chain had rules version 6, `three_chain`, blocks at least 5 ms apart, sessions, one order per signature, and `storage.retention_bytes` of 3.5 GB to fit the disks. Each validator's exit code was recorded.

| Run | Offered | Committed | Refused; expired | p50 / p99 of the committed, by shard, in ms | Exits | At the end |
|---|---|---|---|---|---|---|
| 100,000 orders/s for 300 s, 2 million resting orders | 29,447,369 | 29,228,460 | 216,071; 2,838 | 555 to 563 / 1,659 to 2,430 | None | 87 or 88 had the certified state hash, and none another. The rest were behind, on starved machines |
| 20,000 orders/s for 240 s, 20 million resting orders; the disks of 30 validators erased, ten a minute | 4,746,315 | 4,746,092 | 213; 10 | 188 to 201 / 979 to 1,012 | Only the 30 kills | All 100 had the certified state hash |

No validator diverged, also after 30 downloads of the large state. That is consistent with the level collision as the cause of the earlier divergence, and does not prove it.

## What else they showed

- In the first run, validators that kept up peaked at about 2.05 GiB. Those on starved machines downloaded snapshots, and peaked at up to 4.6 GiB.
- In the second, the usual peak was 3.9 GiB, and the highest 5.7 GiB.
- In the first, three validators with a retention of 3.5 GB each took a 32 GiB disk from about 26 GiB free to 2, so each held about 8 GiB. A node keeps more than its limit for lagging peers; [that was reproduced](bugs/lagging-peer-held-back-pruning.md) later.
