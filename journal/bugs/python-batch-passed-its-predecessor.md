# A withdrawal of a batch passed its refused predecessor

In an independent, model-run test, a batch's orders were refused and its withdrawal committed. The client had signed a no-op with the orders' number, which satisfied the withdrawal's `after`. A substitute with cancels did the same.

No number can end one request of a chain and leave its successor waiting. So a batch now has a single substitute, a no-op above all its numbers, whose receipt says how far the batch got.
The cancels of the rest then go into the client's own session, before any later request. A tag in the nonce identifies a batch, also after pickling.

`test_noop_of_a_batch_ends_the_successors_of_an_abandoned_request_and_not_its_predecessors` fails without the fix. The cancels of a failed batch take two commits instead of one.
