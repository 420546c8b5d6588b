# The Python client reported history as pruned that a validator had

Status: current.

The independent, model-run client test found two cases. A query gave up after `f + 1` `history_unavailable` answers, although the archive was only
milliseconds behind. A stream kept those errors after its cursor had passed the pruned heights, and ended at its next failover.

Both now give up only when every reachable endpoint lacks the history, or after `query_timeout_s`. Any progress of a cursor clears its errors.

`test_history_query_waits_for_an_archive_that_is_behind` and `test_errors_of_a_passed_cursor_do_not_end_the_stream` fail without the fix. One silent
endpoint now delays the error for pruned history by up to 30 s.
