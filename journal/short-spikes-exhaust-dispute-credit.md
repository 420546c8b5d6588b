# Two short spikes use up an oracle's dispute credit

Status: open.

The independent, model-run retest of the exchange found it. An oracle twice reported a spike of 6% and corrected it after 1.2 s. Its report of a real gap
then paused nothing, and a seller took $20,000 from a stale bid. A dispute that covers a funding sample is charged at least 2.5 s of a credit of 3.5 s,
so after two the oracle cannot dispute for 450 s. Under rules version 3 it cannot for 200 s, from the first spike on. Version 4 is thus better after one
spike, and worse from 200 to 450 s after two.

| Option | Result |
|---|---|
| A minimum charge of 1.5 s | Built. One-block disputes lowered a funding rate of 4,000 ppm to 3,946 over 300 s, and `OneBlockDisputesAtSampleTimesSuppressAtMostOnePercentOfFunding` requires 3,960. That limit allows two disputes that cover a sample, and the real gap would be the third |
| No minimum for disputes of over 1 s | Not built. It would pass both tests, but a faulty oracle could hide two samples for each second charged, and shorter spikes would still fail |
| Take the hidden sample when the dispute ends | Not built. It would count bids that no seller could take |
| Leave hidden samples out of the mean | Not built. A faulty oracle would choose which samples count |
| More credit, or also allow a dispute after version 3's cooldown | Not built. Version 3's cooldown alone permits pauses for 1% of the time, which is the whole limit |

`DisputeTest.OracleDisputesRealGapAfterTwoSpikesThatCoverFundingSamples` and `OracleDisputesRealGapAfterSeveralShortSpikesAndOneThatWasAnswered` are
expected failures. The commit that added the minimum charge had shortened the latter's spikes until they missed the samples, which hid this bug.
It has its original steps again, and the shortened variant is a separate test.
