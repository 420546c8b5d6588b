# The log overwrote a segment

Status: fixed. Found by the independent, model-run test of other systems' public reports.

## How it showed

Started with `>&- 2>&-`, a node wrote log lines over the header of its first segment. The next start removed that file.

## Cause

The data directory got descriptor 1, and the segment descriptor 2.

## Fix

Every command first opens `/dev/null` on each closed standard descriptor. Standard output is opened for reading, so a command whose result goes nowhere still fails.

## Tests

`test_closed_standard_streams_leave_the_data_intact` in `tests/process/test_node_process.py`.

## Cost

Three system calls per command.
