"""Passes calls and outcomes between callers and an event loop's thread.

A signal handler can interrupt a caller at any point, and then wait for the event loop. So neither a call nor the event
loop ever waits for a lock that a caller can hold. The operations of SimpleQueue and deque are atomic and reentrant.
"""

import asyncio
import itertools
import os
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

from furrow.errors import ClientClosedError, InvalidInputError

LOCK_RETRY_DELAY_S = 0.001
# Further log messages are dropped while a log handler or a callback blocks.
MAX_DEFERRED_LOG_CALLS = 1 << 16
# `close` waits this long for callbacks, which can need a lock of the code that its signal handler has interrupted.
DEFERRED_CALL_TIMEOUT_S = 10.0
# `result` waits this long for the earlier `on_update` calls of its request, which a blocked callback can delay.
UPDATE_CALL_TIMEOUT_S = 0.1

T = TypeVar("T")
Call = Callable[[], object]


class ReentrantSemaphore:
    def __init__(self, permit_count: int) -> None:
        self._unused_permits = itertools.repeat(True, permit_count)
        self._released_permits: SimpleQueue[bool] = SimpleQueue()

    def acquire(self, blocking: bool = True) -> bool:
        with suppress(Empty):
            return self._released_permits.get_nowait()
        return next(self._unused_permits, False) or (blocking and self._released_permits.get())

    def release(self) -> None:
        self._released_permits.put(True)


@dataclass(slots=True)
class _Wakeup:
    has_started: bool


class LoopThread:
    """An event loop on one thread, and two threads for the calls that can wait for a caller's lock."""

    def __init__(self) -> None:
        self._process_id = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._calls: deque[Call] = deque()  # One for each blocked caller or undecided request.
        self._retried_calls: deque[Call] = deque()
        self._deferred_calls: SimpleQueue[Call | None] = SimpleQueue()
        self._outcome_calls: SimpleQueue[Call | None] = SimpleQueue()  # They never wait for a log handler or callback.
        self._wakeup = _Wakeup(has_started=True)
        self._is_closed = False
        self._has_run_last_call = False
        self._loop_thread = threading.Thread(target=self._run_loop, name="furrow-client", daemon=True)
        self._deferred_thread = threading.Thread(
            target=self._run_queued_calls, args=[self._deferred_calls], name="furrow-deferred", daemon=True
        )
        self._outcome_thread = threading.Thread(target=self._run_outcome_calls, name="furrow-outcomes", daemon=True)
        self._loop_thread.start()
        self._deferred_thread.start()
        self._outcome_thread.start()

    def check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise InvalidInputError(f"the client belongs to process {self._process_id}; create another after a fork")

    def check_caller(self) -> None:
        """Raises InvalidInputError where a wait for the event loop would never end."""
        self.check_process()
        if threading.get_ident() in (self._loop_thread.ident, self._outcome_thread.ident) and not self._is_closed:
            raise InvalidInputError(
                "the client was called on its own event loop, as by a finalizer; use another thread"
            )

    def schedule_call(self, call: Call) -> None:
        """Either `call` runs on the event loop before the shutdown, or this raises ClientClosedError."""
        self.check_process()
        self._calls.append(call)
        if self._is_closed:
            with suppress(ValueError):  # The event loop has taken it.
                self._calls.remove(call)
                raise ClientClosedError
        elif self._wakeup.has_started:
            # One wakeup of the event loop serves all calls that are queued before it starts.
            wakeup = _Wakeup(has_started=False)
            with suppress(RuntimeError):  # The event loop has run the call and closed.
                self._loop.call_soon_threadsafe(self._run_calls, wakeup)
            self._wakeup = wakeup

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        tasks: list[asyncio.Task[T]] = []
        finished_tasks: SimpleQueue[asyncio.Task[T]] = SimpleQueue()

        def start_task() -> None:
            tasks.append(asyncio.create_task(coroutine))
            tasks[0].add_done_callback(finished_tasks.put)

        try:
            self.check_caller()
            self.schedule_call(start_task)
            task = finished_tasks.get()
        except BaseException:
            # The task is still running if a signal handler has raised the exception.
            try:
                self.schedule_call(lambda: tasks[0].cancel() if tasks else coroutine.close())
            except (ClientClosedError, InvalidInputError):
                if not tasks:
                    coroutine.close()
            raise
        if task.cancelled():
            raise ClientClosedError
        return task.result()

    def wait_for_scheduled_calls(self) -> None:
        """Returns at once where a wait is impossible."""
        with suppress(ClientClosedError, InvalidInputError):
            self.run_coroutine(asyncio.sleep(0))

    def defer_call(self, call: Call) -> None:
        self._deferred_calls.put(call)

    def defer_callback(self, callback: Callable[[T], object], argument: T) -> None:
        self.defer_call(partial(callback, argument))

    def wait_for_deferred_calls(self, timeout_s: float) -> None:
        if threading.current_thread() is not self._deferred_thread and not self._is_closed:
            marker: SimpleQueue[None] = SimpleQueue()
            self.defer_callback(marker.put, None)
            with suppress(Empty):
                marker.get(timeout=timeout_s)

    def defer_outcome_call(self, call: Call) -> None:
        self._outcome_calls.put(call)

    def defer_log_call(self, call: Call) -> None:
        if self._deferred_calls.qsize() < MAX_DEFERRED_LOG_CALLS:
            self.defer_call(call)

    def retry_call(self, call: Call, blocking_call: Call) -> None:
        """Runs `call` on the event loop after a delay, or defers `blocking_call` if the loop stops first."""

        def run_call() -> None:
            self._retried_calls.remove(blocking_call)
            call()

        self._retried_calls.append(blocking_call)
        self._loop.call_later(LOCK_RETRY_DELAY_S, run_call)

    def stop_loop(self, close_client: Callable[[], Coroutine[Any, Any, None]]) -> None:
        if self._is_closed or os.getpid() != self._process_id:
            return
        self._is_closed = True
        with suppress(RuntimeError):  # A concurrent call has closed the event loop.
            asyncio.run_coroutine_threadsafe(self._shut_down(close_client), self._loop)
        if threading.current_thread() not in (self._loop_thread, self._outcome_thread):
            self._loop_thread.join()
            if threading.current_thread() is not self._deferred_thread:
                self._deferred_thread.join(DEFERRED_CALL_TIMEOUT_S)

    def _run_loop(self) -> None:
        self._loop.run_forever()
        self._loop.close()
        for call in (*self._retried_calls, None):
            self._outcome_calls.put(call)

    def _run_call(self, call: Call) -> None:
        try:
            call()
        except Exception as error:
            self._loop.call_exception_handler({"message": f"{call!r} failed", "exception": error})

    def _run_calls(self, wakeup: _Wakeup) -> None:
        wakeup.has_started = True
        with suppress(IndexError):  # A caller has withdrawn its call.
            for _ in range(0 if self._has_run_last_call else len(self._calls)):
                self._run_call(self._calls.popleft())

    def _run_outcome_calls(self) -> None:
        self._run_queued_calls(self._outcome_calls)
        self._deferred_calls.put(None)

    def _run_queued_calls(self, calls: SimpleQueue[Call | None]) -> None:
        while (call := calls.get()) is not None:
            self._run_call(call)

    async def _shut_down(self, close_client: Callable[[], Coroutine[Any, Any, None]]) -> None:
        if self._has_run_last_call:
            return
        self._run_calls(self._wakeup)
        self._has_run_last_call = True
        try:
            await close_client()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            await self._loop.shutdown_asyncgens()
        finally:
            self._loop.call_soon(self._loop.stop)  # Behind the callbacks of the tasks that have just finished.


class ThreadFuture(Future[T]):
    """A future that cannot be cancelled, and that the event loop completes without waiting for a lock."""

    # Future has no public way to try its lock.
    _condition: threading.Condition
    _waiters: list[Any]
    _done_callbacks: list[Callable[[Future[T]], object]]

    def __init__(self, thread: LoopThread, has_update_callback: bool) -> None:
        super().__init__()
        self._has_update_callback = has_update_callback
        self._thread = thread
        self.set_running_or_notify_cancel()

    def result(self, timeout: float | None = None) -> T:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done():
            self._thread.check_caller()
        error = super().exception(timeout)
        if self._has_update_callback:
            self._has_update_callback = False
            self._thread.wait_for_deferred_calls(UPDATE_CALL_TIMEOUT_S)
        return error

    def deliver_outcome(self, outcome: T | Exception) -> None:
        """Called on the event loop."""
        if not self._condition.acquire(blocking=False):
            self._thread.retry_call(partial(self.deliver_outcome, outcome), partial(self._set_outcome, outcome))
            return
        try:
            if self._waiters:  # `wait` and `as_completed` have further locks.
                self._thread.defer_outcome_call(partial(self._set_outcome, outcome))
            else:
                self._set_outcome(outcome)
        finally:
            self._condition.release()

    def _set_outcome(self, outcome: T | Exception) -> None:
        with self._condition:
            callbacks, self._done_callbacks = self._done_callbacks, []
            if isinstance(outcome, Exception):
                self.set_exception(outcome)
            else:
                self.set_result(outcome)
        for callback in callbacks:
            self._thread.defer_callback(callback, self)
