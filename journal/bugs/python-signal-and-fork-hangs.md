# `BlockingClient` hung in a signal handler and after a fork

Status: current.

The independent, model-run client test sent a cancel from a signal handler, which waited for the lock that the interrupted code held. The
public-reports test called the client in a forked process, which has no thread for the event loop.

A reentrant lock is not enough. The handler waits for the event loop, so the loop must not need any lock of the interrupted code either: that of a
semaphore, a future, `concurrent.futures.wait` or a log handler. Calls now pass through queues without locks. The loop only tries a future's lock, and
leaves logging and the futures' callbacks to a second thread. A third completes the futures that are in `wait`: the second did that at first, and
hung behind a log message if the signal had interrupted logging. A forked process gets an error at once, because it shares the parent's sockets.

`test_python_signals.py` raises a signal at each line that a call executes, and inside a log handler. Each of its cases fails without the fix. The
cost is two more threads per client, and 165 to 173 µs of CPU time per request instead of 157 to 161, in three alternating runs of
`measure_client.py` with four local validators. The asyncio client is unchanged at about 78 µs.
