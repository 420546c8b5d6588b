# Python's status of a quote that is often replaced timed out

Status: fixed. Found by the independent, model-run test `python_status_of_requoted_order_times_out`.

**Symptom.** For a quote that moved every 10 ms, `fetch_order_status` raised `UnavailableError` at a round trip of 50 ms.

**Cause.** It fetched the status and then the proof, and rejected the pair if the `order_id` had changed.

**Fix.** It answers from the proven replacement. The first attempt still took 3 s, because no two endpoints showed the same one; they now need to agree only that it was replaced.

**Test.** `test_status_of_a_quote_that_is_replaced_before_each_proof`.

**Cost.** Such an answer lacks the fills' prices.
