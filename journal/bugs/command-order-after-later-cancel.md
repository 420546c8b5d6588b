# An earlier command's order rested after `cancel --all`

In the independent, model-run client test, one endpoint was paused, and `cancel --all` started 100 ms after `order place`. The order rested after
the cancel had committed. A request number is the machine's time, and was read just before the send. Only an order first waits 250 ms for
[the outage check](command-outage-check-delay.md), so the later command got the lower number.

An order now gets its number before the command reads any file, and a cancel before it contacts an endpoint. Moving only the order's number
would let a slow cancel reject the order of a later command. No attempt failed, and the fix has no cost.

`test_cancel_all_covers_an_earlier_command_that_waits_for_an_endpoint` pauses the first command in its outage check.
