# Any endpoint could falsify an unconfirmed answer

Status: current.

The independent, model-run client test listed a false endpoint last, and queried an account with 100 fills per second. Without an agreement, both clients
selected the answer that deviated in the fewest fields. The false endpoint won in Python with numbers between the correct ones, and in the commands by omitting
the changing members. In 0.3.0 only the first endpoint could falsify an answer.

Both clients now return the first current answer. Counting only the fields that `f + 1` endpoints contradict was rejected: a false endpoint can copy a lagging
one's fields, and so outvote a correct first endpoint. Merging fields was rejected too, because it would pair one height's `last_sequence` with another's positions.

`test_standby_endpoint_cannot_replace_an_unconfirmed_account` and `test_standby_endpoint_cannot_replace_an_unconfirmed_answer` fail without the fix. The cost:
a false first endpoint's value is returned, marked as unconfirmed, even if all others agree on that field. The two tests of that case are now expected to fail.
