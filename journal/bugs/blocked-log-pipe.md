# A full log pipe froze a node that stayed ready

Status: fixed. Found by the independent, model-run node test and the test of other systems' public reports.

## How it showed

When the reader of standard error stalled, the node stopped committing at its next log line. It stayed ready and live, accepted orders, and ignored SIGTERM. The independent, model-run operator test saw the same behind a stalled disk: `syncing` and live for 50 s.

## Cause

Every thread wrote the log itself, under one mutex. The health checks learned of a stall only from consensus, which was the blocked thread.

## Fix

One thread writes the log from a queue of 2,048 lines, which drops the oldest and reports their count. It avoids stdio, whose lock it would hold while blocked. Independently, each component thread and network loop records its progress, and `/livez` names one that is stuck for 30 s. `/readyz` checks the age of the last commit itself.

The independent, model-run test of this fix found that a failing node still blocked on its last message. It now omits that message after 1 s.

## Tests

`test_full_log_pipe_stops_neither_commits_nor_the_exit` in `tests/process/test_node_process.py`, `ComponentRunnerTest.BlockedThreadCountsAsStuckAndAnIdleOneDoesNot`, `LivenessTest.NamesABlockedThread`.

## Cost

One thread and about 0.8 MiB. A crash can lose the lines that are still queued.
