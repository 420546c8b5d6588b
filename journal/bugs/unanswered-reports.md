# A market traded at the old price after an honest report of a gap

Status: current. It supersedes the cooldown of [oracle-disputes](../oracle-disputes.md).

The independent, model-run exchange test found three ways. In one a seller took $19,960 from a stale bid.

| Cause | Rule in version 4 |
|---|---|
| A faulty oracle confirmed the gap and then retracted. A dispute opened only when its own report was stored | A dispute also opens when the price moves away from a report, unless a majority has reported since. A slow oracle's older report thus pauses nothing |
| Reports with a publish time over 2 s ahead answered a later dispute | An answer must also have been stored 2 s after the claim, by block time |
| A spike of 30 ms cost its oracle at least 200 s of cooldown | The cooldown is a token bucket: 3.5 s of credit, refilled at 1/300 of the time, and charged by each dispute's duration |
| Found by the retest: a faulty oracle moved the median by 1.9% towards the report and back, which ended the dispute and used up the honest oracle's credit | Such a move ends a dispute only after a majority of the others has reported |

The minimum charge had kept one-block disputes from suppressing funding samples. It now applies only to a dispute that covers one. Sampling disputed markets instead let a bid that nobody could take set the rate. With a refill
of 1/100, the credit would have taken a faulty oracle over 1% in 15 minutes. A confirmation refunds only the last dispute, because a full
refund would have allowed two for each move of the price. Charging at most `max_oracle_age_ms` for a dispute undercharged it on chains
with a short age, which the search for profit showed as too few trades.

A second retest found that an oracle could pause a market forever by alternating near and far reports, because each near one demanded newer answers.
No report now postpones the answer to its own open dispute, and `FaultyOracleTest` searches for such patterns.

No rule can both bound a faulty oracle's pauses and heed its every report, so an oracle that has used up its credit still pauses nothing.

`DisputeTest` has a test for each way, and three runs of the search for profit in `SolvencyTest` find them under version 3. Each report
writes 40 more bytes of state.
