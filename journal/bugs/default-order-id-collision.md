# Concurrent commands drew the same client order id

Status: current.

The independent, model-run test of plain use ran `furrow order place` in several shell loops, and 1 to 4 of 240 orders were rejected as
`duplicate_client_order_id`. The default id was the time in milliseconds.

It is now random between 2^52 and 2^53. A finer clock would only have made collisions rarer, and JSON output prints a larger id as a string.
The cost is that default ids no longer ascend. `test_concurrent_orders_get_distinct_default_ids` failed without the fix.
