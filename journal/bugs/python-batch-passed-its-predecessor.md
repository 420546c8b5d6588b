# A withdrawal of a batch passed its refused predecessor

In an independent, model-run test, a batch's orders were refused and its withdrawal committed. The client had signed a no-op with the orders' number, which satisfied the withdrawal's `after`. A substitute with cancels did the same.

No number can end one request of a chain and leave its successor waiting. So a batch now has a single substitute, a no-op above all its numbers, whose receipt says how far the batch got.
Its numbers identify a batch, also after pickling, and limit it to 131,071 requests.

The first fix then sent the cancels of all the ended requests alone. A test of that fix signed a close and then the cancel of its stop-loss: the close expired, and the client removed the stop-loss.
Now only a request with other actions, whose predecessor is proven to have executed, has its cancels sent alone, before any later request.
`test_expired_batch_sends_no_cancel` and `test_only_the_first_failed_request_of_a_batch_has_its_cancels_sent` show that.

`test_noop_of_a_batch_ends_the_successors_of_an_abandoned_request_and_not_its_predecessors` fails without the fix.

## Cost

The cancels of a failed batch take two commits instead of one, and those of its later requests are not sent. A batch has at most 131,071 requests, and each of its numbers takes 9 bytes instead of 1 to 3. A batch that succeeds sends no further request.
