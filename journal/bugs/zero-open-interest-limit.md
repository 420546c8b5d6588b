# A proposal could remove a market's limit on open interest

Status: fixed. Found by reading, after an independent, model-run test had reported a problem with an open interest of 0.

**Symptom.** `governance propose` accepted `"max_open_interest": 0` for an existing market. That reads as "no new positions", but removes the only bound on the loss from a price gap.

**Cause.** Only a genesis and an added market were checked.

**Fix.** The command refuses it except on a test network, and names 1 as the value that stops the growth. The rules are unchanged.

**Test.** `test_propose_refuses_an_unbounded_market_except_on_a_test_network`.

**Cost.** Removing a limit takes a large number instead of 0.
