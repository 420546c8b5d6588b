# A lagging node hid a committed stop-loss, and part of a position from ccxt's close

Status: fixed. Found by the independent, model-run tests `committed_stop_is_denied_by_lagging_node`, `ccxt_close_uses_old_position` and `ccxt_cancel_of_all_triggers_misses_committed_one`.

**Symptom.** Through a correct follower that was 100 ms behind, Python, TypeScript and ccxt denied a stop-loss that another client had seen commit. ccxt's `closePosition` sold 1 of 5, and `cancelAllOrders({ trigger: true })` left a stop armed.

**Cause.** They read the account from a recent state, not the latest. The node's polled `not_found` covers no waiting trigger order.

**Fix.** The close and the cancel read the latest state. A status that is not open does so too, and is looked up again if the account has had an event since. Starting with the latest state would have delayed every open order's status by a poll.

**Tests.** `test_status_finds_a_trigger_order_that_an_endpoints_first_state_lacks`, and the last test of `ccxt-cancels.test.js`.

**Cost.** A poll for these calls, which takes up to 100 ms, a round trip and a commit.
