# One client lifted the throttle from all flooders

Status: current.

A review of the code found it. `AuthorThrottle` throttled nobody once more than f authors were unproductive, and a client can make its own validator unproductive. So f flooders and one client disabled it.

Of more than f such authors, the f with the most uncommitted bytes now stay throttled. Their debts would not rank them, because a debt is capped at a minute's refill. The admission window had the same discontinuity, in a rule that
[is gone](../two-admission-windows.md). `ThrottleTest.OfMoreThanFUnproductiveAuthorsThoseWithTheLargestBacklogsAreThrottled` checks it, and replaces the test that required the lifting.

The cost: clients that make more than f honest authors unproductive on a late chain get f of them throttled, where none was before.
