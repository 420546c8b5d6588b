# `furrow order` reported failures of requests that executed

Status: fixed. Found by the independent, model-run client test.

## How it showed

With one endpoint of another chain and a network failure, an executed withdrawal was "refused", without its id, and repeating it withdrew twice. With a full standard output, a committed withdrawal exited with 1. A signal before the first status left no id.

## Cause

The hint about the other chain replaced the whole message whenever its text contained `invalid_signature`. The client made the same mistake: after `f + 1` endpoints of another chain it reported `refused` unless it had seen `accepted`, although a third endpoint could hold a copy. Output errors took precedence over the outcome.

## Fix

Hints are only appended. An endpoint of another chain offsets only its own copy. A status that cannot be written goes to standard error. The id goes there before the request is sent, which also covers SIGKILL. A handler writes "may have executed" and raises the signal again. Exiting with 8 instead was rejected, because a shell loop continues after Ctrl-C unless its child dies of the signal.

A standard output that blocked, such as an unread pipe, also stopped the failover of a cancel. A second thread now writes the statuses.

## Tests

`ClientTest.EndpointsOfAnotherChainDoNotRefuseACopyThatWentElsewhere`, and the tests of signals, a full or blocked standard output and another chain in `tests/process/test_client_command_faults.py`.

## Cost

One line on standard error for each request.
