# Failed starts had the wrong exit code

Status: fixed. Found by the independent, model-run node and storage tests.

## How it showed

A wrong bracket in `node.toml` aborted the process. A DNS name as the gateway's address, or a failed write during the start, gave exit code 4, after which systemd restarts without end.

## Cause

toml++ 3.3 checks some input only with assertions. Every error before the components started counted as a busy port or directory.

## Fix

The parser's assertions throw, and the shortest failing prefix gives the line. `NDEBUG` would have turned them into compiler assumptions. The gateway's hosts are checked with the other settings. Errors of the data directory carry their `errno`, and those of the device give exit code 5.

## Tests

`test_invalid_configuration_names_the_file_and_line` and `test_write_failure_during_the_start_is_a_storage_failure` in `tests/process/test_node_process.py`.

## Cost

None.

A later operator test found that `inspect` exited with 3 instead of 4 for a missing directory. `test_missing_directory_is_reported_as_unavailable` covers it.
