# A validator behind delayed links presented an old state as current

Status: open.

**Found by** an independent, model-run test of the gateway. It raised the delay of all links of one validator by 200 ms each second. The validator answered state queries while it was 3.7 to 4.2 s behind.

**Cause.** `get_state_refusal` ignores the age of a validator's block while certificates keep arriving, because a fast clock or a slow commit also makes blocks old. Sync misses the lag too, because the peers' heights arrive as late as their blocks.

**Not yet tried.** The measured round trips tell delayed links from a fast clock. The exemption could require a short round trip to a quorum.

**Test.** `LaggingValidatorTest.RefusesStateQueriesWhileAllItsLinksDelayCommits` is expected to fail.
