# One sync answer stalled catch-up for 30 s

**Found by** the independent, model-run consensus test. A faulty leader formed a certificate, showed it to nobody, and gave it to a restarted validator as the
answer to a `HeadersRequest`. The chain needed that validator, and stood still for 31 s.

**Cause.** The proof was valid, so no more headers were requested. Only the block's summary would have shown the omitted headers, and no honest peer had committed that block.

**Fix.** While the next commit is incomplete, its headers are requested from another peer every 250 ms. A certified header that the first answer lacks bans
its source. An earlier certificate splits the commit, so the part that honest peers have is applied.

Checking the hash link to the previous header was rejected: the liar would send the complete chain with only the hidden certificate. Discarding the
blocks after a timeout would never finish on a slow link.

**Test.** `OversizedResponseTest.ProofThatEndsInAHiddenCommitCostsOneRetry`, with both lies. On real processes the first commit came after 1.1 s.

**Cost.** Up to four small requests a second on links where a commit takes over 250 ms.
