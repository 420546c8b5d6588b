# A single cancel waited 60 s behind cancels without an order

[stalled-cancels.md](../stalled-cancels.md) recorded this as a price. Refused requotes left hundreds of cancels for orders that never existed. Each needed allowance, and every later request named them in `after`.

The Python and TypeScript clients now drop the cancels that a proven state shows to be [void](../cancel-rule.md). `test_single_cancel_does_not_wait_for_cancels_without_an_order` fails without that.
It costs at most two proofs of the account a second while cancels are refused, and a void cancel ends with an error instead of a rejection.
