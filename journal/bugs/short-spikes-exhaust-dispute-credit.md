# Two short spikes used up an oracle's dispute credit

Status: current.

The independent, model-run retest of the exchange found it, and proposed the fix. An oracle twice reported a spike of 6% and corrected it after 1.2 s. Its report of a real gap
then paused nothing, and a seller took $20,000 from a stale bid. A dispute that covered a funding sample was charged at least 2.5 s of a credit of 3.5 s,
so after two the oracle could not dispute for 450 s, against 200 s under rules version 3. The minimum was so high because a hidden sample counted as a premium of 0.

| Option | Result |
|---|---|
| A minimum charge of 1.5 s | Built. One-block disputes lowered a funding rate of 4,000 ppm to 3,946 over 300 s, and the test required 3,960 |
| Leave hidden samples out of the mean, with no minimum | Not built. A faulty oracle would choose which samples count |
| Leave them out, with a minimum of 400 ms | Built, and replaced. The credit hid about 9 samples at once with one-block disputes, which is most of a short `funding_interval_ms` |
| Take one sample when the dispute ends, with no minimum | Chosen. Sellers can take the bids in that block before it is sampled, as before any other sample |

Each further sample of a dispute counts as 0, as in version 3, and costs its oracle a whole second. Leaving those out gave one sample before a dispute of 18 s four times its weight in an interval of 20 s. `DisputeTest.OneBlockDisputesAtSampleTimesHideNoFundingSample` fails without
that. It costs one bit for each market.

The tests are `DisputeTest.OracleDisputesRealGapAfterTwoSpikesThatCoverFundingSamples` and `OracleDisputesRealGapAfterSeveralShortSpikesAndOneThatWasAnswered`.
The commit that added the minimum charge had shortened the latter's spikes until they missed the samples, which hid this bug.
It has its original steps again, and the shortened variant is a separate test.
