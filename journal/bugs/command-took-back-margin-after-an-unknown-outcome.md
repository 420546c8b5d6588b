# The command line took back an isolated margin after an unknown outcome

Status: fixed. Found by reading the code, and confirmed by `test_order_with_an_unknown_outcome_keeps_its_margin`.

**Symptom.** `order market --isolated-margin 500` enlarged a position with a margin of 200, but its endpoint withheld the order's result. The command then returned all that was withdrawable, so the doubled position had a margin of 200 instead of 700. The libraries leave the margin.

**Cause.** Exit code 8 covers both a failed request and an unknown outcome, and `execute_isolated_order` took either as an order that had filled nothing.

**Fix.** `submit_and_display` throws `OutcomeUnknownError` for the statuses `unknown` and `unanswered`. After it, margin returns only if no position remains.

**Test.** The test above. Without the fix the equity is 200.

**Cost.** If the order did not execute after all, its margin stays until the position is closed, as with the libraries.
