# A new account's Python stream failed on a network that prunes

Status: current.

The independent, model-run client test opened `stream_account()` without a cursor after every validator had pruned height 1, and got `StreamError`,
although all of the account's events were retained.

When no reachable endpoint has the cursor's height, the stream now asks `f + 1` endpoints whether the account has a later event. If not, it continues
at the chain's height. Otherwise it starts at each endpoint's oldest block, and yields nothing until the event with the next sequence number arrives.
If that was pruned, it still raises `StreamError`. A creation height in the account would have been simpler, but changes the hashed state and does not
help an old cursor.

`test_account_stream_skips_pruned_heights_only_if_they_have_no_event` fails without the fix. Such a stream first tries every endpoint once, and then
makes a binary search.
