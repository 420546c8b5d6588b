# `furrow account` printed several heights as one

In the independent, model-run client test, `furrow account` printed positions of one height and open orders of a later one as a single state,
in which filled quantity was missing. It made separate queries, and discarded the height of each page of orders.

It now accepts the orders only if all pages have the account's height, or lie between two answers with the same `last_sequence`. Otherwise it repeats
the queries, up to eight times or for 2 s. The API cannot select a height, so that can fail for an account that changes in every block: the output
then gives the orders' own heights. An error instead would deny a busy market maker any answer. No attempt failed. `markets` and `order status` make one query each.

`test_account_gives_the_height_of_its_orders` places an order between the queries.

The cost: usually one more query for an account with orders, which takes 2 s if it meets a paused endpoint, and the repetitions. An account without orders needs one query fewer.
