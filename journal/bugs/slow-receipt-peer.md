# A slow peer kept serving receipts, and large receipts were not served

**Found by** the independent, model-run gateway test. A primary that delayed each receipt by 50 ms, just within the retry timeout, was never replaced.
Reading the same code showed that a response over 2 MiB was dropped whole, with every small receipt in it.

**Cause.** Only an overdue receipt was asked of another peer.

**Fix.** After a second and 8 responses, one message also goes to another peer. If that peer proves a receipt and the primary has not proven that page 20 ms later, it becomes
the primary. Switching to any winner was rejected, because equal peers would alternate, and each switch resends every id. Responses are split to fit a peer message.

The first version accepted any page of that height or above, so the independent, model-run review noted that a faulty primary could end each race with an irrelevant page.

**Tests.** `ReceiptFetcherTest.ReplacesAPrimaryOnlyIfItClearlyLosesARace` and `ReceiptServerTest.SplitsLargeReceiptsIntoSeveralResponses`.

**Cost.** One more request and response a second while a node fetches receipts. A primary can still add up to 20 ms.
