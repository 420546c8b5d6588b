# Resumed streams never became live

**Found by** the independent, model-run gateway test. After 9,000 streams resumed together at 500 orders a second, most stayed in history scans, and every client's queries were `overloaded`.

**Cause.** A subscription became live only if no block had committed between the start of its last scan and the delivery of that scan, which takes longer than a block.
Scans also counted towards `max_queued_queries` without being limited by it.

**Fix.** A subscription is routed from the start, and notes the new blocks with content for it while it reads the history. It holds them weakly: the hub retains the latest 512 such blocks,
within 4 MiB of results, so a stalled reader retains nothing. Scans have their own count, of one per connection. A connection that has not read its output gets no scan,
which had made a resuming connection with many subscriptions a slow reader.

A first version limited a whole scan to 16 KiB of frames while output was scarce. The independent, model-run review showed that four stalled readers then kept 2,000
resumed streams from catching up. That limit now applies to each connection of a scan (`ScarceOutputTest`).

**Tests.** `StreamTest.BecomesLiveAlthoughBlocksCommitDuringItsLastScan`, `QueryQueueTest.AnswersQueriesWhileManyStreamsWaitForTheHistory` and
`LargeResultTest.ReadsOneReceiptForManySubscriptionsOfAConnection`.

**Cost.** Each new block is also filtered for the subscriptions that are behind.
