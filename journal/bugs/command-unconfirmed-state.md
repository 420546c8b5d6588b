# The commands printed one endpoint's state

Status: current.

The independent, model-run client test showed that the Python client believed one false endpoint. `account`, `markets` and `order status` had the same
cause: they printed the first current answer.

They now ask the first `f + 1` endpoints, and then all, until `f + 1` agree; `height` and `remaining_allowance` are confirmed
[by their ranges](python-false-snapshot-height.md). After a first round without an agreement, the first endpoint's proven height is required of all, so that
lagging nodes cannot outvote the result of the previous command. After six rounds [the first current answer](unconfirmed-answer-selection.md) is printed, with a warning.
An error would fail `markets` on every busy chain.

`test_false_endpoint_changes_no_value_of_a_query` and `test_query_names_the_values_that_are_unconfirmed` fail without the fix. A query costs `f + 1`
concurrent requests instead of one, and up to five more rounds to all endpoints. A paused endpoint among the first `f + 1` delays it by 2 s, and one among the
others by 2 s more.

During a halt, any endpoint could still win by claiming the highest state. The highest confirmed state is now printed, unless a node proves a later height
(`test_false_endpoint_changes_no_value_of_a_halted_chain`). That exception cannot go: the last commit may have reached only the node that reported it to the user,
and a faulty node with the same certificate looks alike. Its differing values are named as unconfirmed.
