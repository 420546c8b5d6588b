# Fills on a full position table aborted every validator

Status: fixed, with a remainder in rules version 5. Found by an independent, model-run test of the table limits.

**Symptom.** A valid sweep of the book ended every validator with `index < capacity`.

**Cause.** `max_positions` is checked when an order is placed, so the table had one more slot for each of `max_orders`. The order table has 1/64 more, for reduce-only orders. Any order
can take such a slot from a cancelled one, and can then open a position.

**Fix.** The table has a slot for each slot of the order table. That suffices: at the limit, only a pair of account and market that has a position can place an order, so the pairs with a position or an
order never outnumber `max_positions` plus the order slots. The table is at fixed pages, so its capacity is in no hash, and this applies to every rules version.

Its pages end at 50,000,000 positions, and the default limits would need 50,390,625. Version 6 therefore lowers the limit to what fits. Under version 5 that would change results, so a chain whose limits
exceed the pages keeps the abort at 50,000,001 positions until it activates version 6. A check at each fill was rejected, because a fill-or-kill order's prediction would need it too, which changes version 5's results.

**The other tables.** Accounts, trade keys, leverage limits, sessions and orders are checked directly before their insertion. The portfolios, bulk cancels and derived indexes have a slot for each account or order.
Deposit ids and approvals are rings. Liquidation and deleveraging open no position except a resting order's, and the insurance fund has none. Nothing divides by the open interest.

**Tests.** `FullTableTest.OrderInAReservedSlotCanOpenAPosition` aborts without the fix. `ReferenceModelTest.AgreesOnSmallTablesUnderVersions5And6` draws tables of one to eight records.

**Cost.** Under version 6, the default limits allow 24,609,375 positions instead of 25,000,000.
