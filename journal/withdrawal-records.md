# Withdrawals that a bridge can pay

`withdrawn` had an account id and no destination, and nothing showed a bridge that it had seen them all.

**The record is a new event at the end of the block.** `withdrawn` and `deposited` must keep their bytes. A further event in the request's own receipt would break
programs that decode only their own results. At the block's end the records also share a few result pages, so the proof of 1,000 withdrawals does not contain the block's orders.
The cost is that a trader reads the `withdrawal_id` from the ledger, and not from the receipt.

**Completeness comes from the ids.** They have no gaps, and the state proves the last. A count for each block, as the market streams have, would add nothing.

**The chain does not record payments.** A "paid" action cannot be atomic with a payment in another system, so a bridge that crashes between the two would still pay twice or never.
Only that system can refuse a repetition. The example therefore pays with the chain id and the withdrawal id as an idempotency key, and its cursor is only an optimization:
`test_withdrawals.py` kills it six times and deletes the cursor. A mark on the chain would be the bridge's unverifiable word.

`InlineBytes` holds the destination in the event, because a vector would make every event's destruction a branch on its type.
