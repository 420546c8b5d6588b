# A censor led again before its demotion

**Found by** `CensorshipTest.CensorsAreDemoted/LocalWithInflatedRoundTrips`, after another change had moved its timing.

**How it showed.** Two censors led three terms in a row, and p99 was 2.1 s against a bound of 1.64.

**Cause.** A demotion takes effect with the next QC, so the first censor led again two terms after its timeout. The second had escaped its demotion six terms earlier, because the parent was the first block of a term, whose hidden QC could have changed the later leaders.

**Fix.** A validator that times out a term with an omitted batch or an equivocation remembers the proposer for seven terms, and suspects it at once if it leads again. A plain stall is not remembered: after a heal, every leader of a small network would then be suspected.
An honest leader is affected only if more than f honest validators refused its block, which demotes it anyway.

**Test.** `MisbehavingLeaderTest.IsSuspectedAtOnceInItsRepeatedTerm`. The p99 above is now 1,536 ms.

**Cost.** None.
