# Two short spikes used up an oracle's dispute credit

Status: current.

The independent, model-run retest of the exchange found it, and proposed the fix. An oracle twice reported a spike of 6% and corrected it after 1.2 s. Its report of a real gap
then paused nothing, and a seller took $20,000 from a stale bid. A dispute that covered a funding sample was charged at least 2.5 s of a credit of 3.5 s,
so after two the oracle could not dispute for 450 s, against 200 s under rules version 3. The minimum was so high because a hidden sample counted as a premium of 0.

| Option | Result |
|---|---|
| A minimum charge of 1.5 s | Built. One-block disputes lowered a funding rate of 4,000 ppm to 3,946 over 300 s, and `OneBlockDisputesAtSampleTimesSuppressAtMostOnePercentOfFunding` requires 3,960 |
| Take the hidden sample when the dispute ends | Not built. It would count bids that no seller could take |
| Leave hidden samples out of the mean, with no minimum | Not built. A faulty oracle would choose which samples count |
| Leave them out, with a minimum of 400 ms | Chosen. Beyond its credit, a faulty oracle removes at most 1 in 120 samples. Under version 3 it could set 3 in 202 to 0 |

The cost: the credit now hides about 9 samples at once with one-block disputes, instead of 2, and the remaining samples of the interval weigh more. A dispute of 60 s
raises their weight by 1.7% in the default interval of an hour, but by far more with a `funding_interval_ms` of a few minutes or less.

The tests are `DisputeTest.OracleDisputesRealGapAfterTwoSpikesThatCoverFundingSamples` and `OracleDisputesRealGapAfterSeveralShortSpikesAndOneThatWasAnswered`.
The commit that added the minimum charge had shortened the latter's spikes until they missed the samples, which hid this bug.
It has its original steps again, and the shortened variant is a separate test.
