# A logged id or a false status dropped a cancel

In two independent, model-run tests, a requote failed during an outage and its `CancelAll` was never sent, so the old order filled. In one, the error handler logged the request's id.
In the other, one endpoint claimed to be catching up with a live chain.

A version's expiry is a safe deadline when nothing better is known, and both paths fell back to it: 3 s for a request with an order. By the [rule for cancels](../cancel-rule.md):

- An export after the failure does not concern the cancels. An export of only the id leaves no copy elsewhere, so the deadline comes from the next verified block. The id of a submitted cancel exports nothing.
- Without a recent block, a requote's order fails and its cancels go alone, for 30 s. The C++ client had the same fault. Against a reported outage, the claim of a live chain needs f + 1 endpoints.

`test_reading_a_waiting_request_does_not_shorten_the_deadline_of_its_cancels`, `test_without_a_recent_block_the_cancels_of_a_requote_are_sent_alone` and
`SessionTest.WithoutARecentBlockTheCancelsOfARequoteAreSentAlone` fail without the fix. Its cost is that a requote through a node that is over 30 s behind places no order.
