# A request with the longest lifetime was overtaken on its connection

Status: fixed. Found by the independent, model-run test that checks clients' records.

## How it showed

A transfer with a lifetime of 60 s and the recipient's order were sent in one frame. The order executed first and was rejected as `insufficient_margin`, 20 times of 20. Release 0.3.0 kept their order.

## Cause

Since [undecided-requests-blocked-cancels](undecided-requests-blocked-cancels.md), such a request waits until a certified block is late enough. Only its account's later requests waited with it.

## Fix

Its connection's later requests wait too, and so do the successors of those. The gateway numbers its connections, and a follower forwards the numbers. Waiting by client address was rejected, because one client could then delay all others behind its proxy or follower.

## Tests

`RequestOrderTest.EarlyRequestKeepsTheOrderOfItsConnectionAndOfTheAccountsBehindIt`, and `test_request_with_the_longest_lifetime_is_not_overtaken_on_its_connection` through a follower.

## Cost

Four bytes for each forwarded request. Accounts that share a connection wait for each other's early requests, for two rounds plus the clock's lead.

## What remains

On an idle chain, the same test's next cancel took 357 to 388 ms instead of 17 ms, and some orders with a lifetime of 400 ms expired. A held request starts no proposal.
No fix was built: a message that asks for an empty block would let a faulty validator run an idle chain at full speed. `RequestOrderTest.RequestBehindOneWithTheLongestLifetimeDoesNotWaitForAnIdleBlock` is expected to fail.
