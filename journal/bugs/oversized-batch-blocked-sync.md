# Sync could not carry everything that a chain can hold

**Found by** the independent, model-run consensus test. After a committed batch of 3 MB, a follower and a restarted validator stayed below that block for good.
The limit on results was found by reading.

**Cause.** Voters accepted a batch of up to 4 MiB, and servers refused one above 2 MiB. Each new header counted as progress, so no snapshot was tried either.
Results were verified only as a whole, so they needed a limit of 256 MiB against endless slices, and one late slice restarted them.

**Fix.**

| Data | A chain can hold | Sync carries |
|---|---|---|
| A batch | Just under 4 MiB, in blocks of earlier releases | Any size, in slices of 2 MiB |
| A block's results | 4 GiB, the range of a page offset | Any size. Each slice ends at a page and has a Merkle range path, so verified pages are kept across peers. |
| One result page | One receipt, some tens of MB | 256 MiB, in slices from one peer |
| The batches of many blocks in different archived runs | Any | The server answers with as many as its read limit allows. It used to refuse the whole request. |
| A list of invalid signatures | 1.2 million indexes, with the largest genesis limits | Their differences, about one byte each |
| A commit | As many blocks as pass without a commit | Any number, in slices of 16,384 headers |

Headers are verified from the certificate backward, so the slices come in that order, and any peer can send the next. The range of heights counts as the length that several peers must claim, which bounds the memory. Only data for the next commit counts as progress.

**Tests.** `OversizedResponseTest.CommitOfMoreHeadersThanOneResponseHoldsIsDownloadedAndBackfilled`, `OversizedResponseTest.BatchLargerThanAMessageIsDownloadedAndBackfilled`, `CatchUpTest.LaterBlocksAreNotProgressWhileTheNextOneIsUnavailable` and `PartialResultsTest`.

**Cost.** Backfill hashes the first block of each results response twice.
