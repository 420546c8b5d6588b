# Deferred requests left a connection's order

**Found by** the independent, model-run gateway test. Ten orders of two accounts, sent in one frame to a node that was starting, executed one account after the other.

**Cause.** Submissions that wait for the start-up or for the state were queued per connection and account, while the promise is per connection.

**Fix.** One queue per connection.

**Test.** `LaggingNodeTest.KeepsTheOrderOfAConnectionAcrossAccounts`.

**Cost.** On a node that is slightly behind, a request that its state would refuse delays the connection's other accounts too, by at most 250 ms.
