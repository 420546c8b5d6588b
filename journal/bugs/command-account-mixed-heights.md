# `furrow account` printed several heights as one

In the independent, model-run client test, `furrow account` printed positions of one height and open orders of a later one as a single state,
in which filled quantity was missing. It made separate queries, and discarded the height of each page of orders.

It now accepts the orders only if all pages have the account's height, or lie between two answers with the same `last_sequence`. Otherwise it repeats
the queries, up to eight times or for 2 s. The API cannot select a height, so that can fail for an account that changes in every block: the output
then gives the orders' own heights. An error instead would deny a busy market maker any answer. `markets` and `order status` make one query each.

The first attempt waited 2 s for a paused endpoint in each query. The command then took 6 s instead of 4 s, and gave one state in none of 5 runs with a busy account.
Later queries now ask such an endpoint last (`test_account_waits_for_a_silent_endpoint_once`).

`test_account_gives_the_height_of_its_orders` places an order between the queries.

The cost: usually one more query for an account with orders, and the repetitions. A query whose first endpoints disagree still waits 2 s for a paused one. An account without orders needs one query fewer.
