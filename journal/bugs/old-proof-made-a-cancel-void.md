# An old proof made a client drop the cancel of an open order

In an independent, model-run test, one endpoint refused a cancel as `rate_limited` and served a genuine proof from before the order, which an earlier run had placed. The TypeScript client dropped the cancel, and a later order executed. Python had the same check.

A current proof can be 3 s old, and so can precede an order that the caller knew of. A state now counts only for the cancels whose call precedes its block time by `max_clock_skew_ms`.

`test_state_from_before_a_cancel_does_not_make_it_void` and TypeScript's "a state that can be older than a cancel does not make it void" fail without the fix.

## Cost

A cancel that has neither allowance nor an order delays later requests for at least `max_clock_skew_ms`, 2 s by default. Meanwhile Python fetches the open orders every 0.5 s, so about four proofs more. A cancel that is accepted costs nothing.
