# The wait before a fetch demoted honest leaders

**Found by** the simulator, during the work on [stalling leaders](runs-of-stalling-leaders.md). Of seven validators, two honest ones were 240 ms away. Two nearby faulty ones withheld
their votes and batches. An honest leader was demoted in 56 of 200 seeds.

**Cause.** The view timer allows each height two rounds and 40 ms: one round for the vote and one for a fetch. But a voter first waited for the batch to arrive by itself: 25 ms, a quarter of a round trip,
and half of the processing time. After a rise of the round trip, the mempool takes that rise for processing, so the wait was 200 ms. Each height overran its allowance by 170 ms, and the term's reserve ran out.

**Fix.** The last part is at most the round time less the round trip. Limiting the quarter too passed the same seeds, but changed fetches on a wide-area network without faults. A longer allowance was rejected, because faulty leaders would use it too.

**Test.** `StrategyTest.BatchesWithheldFromDistantVotersDemoteNoHonestLeader`, of whose 25 seeds 7 fail without the fix. All 200 seeds now pass, as do 40 with 16 validators.

**Cost.** None measured. The wait changes only while the round trip exceeds half of the round time.
