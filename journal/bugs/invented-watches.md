# Invented watches stopped the fetching of other clients' receipts

**Found by** the independent, model-run gateway test. After one `watch` frame with 2,100 invented ids, a node that was catching up answered no other client's watch or resend.

**Cause.** A watched id was fetched only while fewer than 2,048 requests were tracked in all, but one client may have 333,000 tracked.

**Fix.** Fetched watches are a resource of their own, divided among clients like the others.

**Test.** `LaggingNodeTest.FetchesAWatchedReceiptWhileAnotherClientWatchesInventedIds`.

**Cost.** 32 bytes for each tracked request.
