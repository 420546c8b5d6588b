"""Keeps one stream subscribed on a validator that is current, and buffers its updates for the reader."""

import asyncio
import errno
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Coroutine
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from furrow import frames
from furrow.errors import ClientClosedError, ProtocolError, StreamError
from furrow.limit_scale import LimitScale
from furrow.monitor import PROBE_INTERVAL_S, ChainMonitor
from furrow.proofs import ProofVerifier
from furrow.queries import QueryRunner
from furrow.stream_connection import Channel, StreamConnection, StreamConnectionPool, check_frame_heights
from furrow.transport import RETRY_DELAY_S, HistoryUnavailableError, Transport

# An idle stream gets a frame about every 2 s of block time. The rest is a margin.
MAX_FRAME_INTERVAL_S = 3.5
# A stream that is behind must cover this many heights for each new height of the chain.
MIN_CATCH_UP_RATIO = 1.5
# The number of consecutive checks that a stream may be behind, and its limit as it doubles after each move.
MIN_LATE_CHECK_COUNT = 2
MAX_LATE_CHECK_COUNT = 32
# Book changes can precede the proof of their height. A smaller false lead shows within MAX_FRAME_INTERVAL_S.
MAX_UNPROVEN_BOOK_HEIGHTS = 1 << 16
# A stream unsubscribes while the frames of its unread updates exceed this, and resumes once they are read.
MAX_UNREAD_BYTES = 4 << 20
# A client with more audited streams than this delays no update for an audit.
MAX_CONCURRENT_AUDITS = 16

T = TypeVar("T")


class CursorError(ProtocolError):
    """The validator cannot continue from the cursor, and a retry would fail in the same way."""


class ResubscribeError(ProtocolError):
    """The subscription must start again, through no fault of its endpoint."""


class BufferFullError(ResubscribeError):
    """The reader is slow, or the endpoint has padded its frames."""


@dataclass(slots=True)
class StreamContext:
    """What the streams of one client share."""

    transport: Transport
    verifier: ProofVerifier
    monitor: ChainMonitor
    queries: QueryRunner
    pool: StreamConnectionPool
    subscriptions: dict["Subscription[Any]", asyncio.Task[None]] = field(default_factory=dict)
    audited_stream_count: int = 0
    audit_capacity: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_AUDITS))

    async def close(self) -> None:
        tasks = list(self.subscriptions.values())
        for subscription in list(self.subscriptions):
            subscription.end_subscription(ClientClosedError())
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.pool.close()


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, None]) -> None:
    """Raises the exception of the first coroutine that ends, and cancels the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finished_tasks.pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


class Subscription(ABC, Generic[T]):
    """Runs in its own task from the first read. Subclasses hold the position, and turn frames into updates."""

    def __init__(self, context: StreamContext) -> None:
        self.endpoint: str | None = None
        self._context = context
        self._transport = context.transport
        self._verifier = context.verifier
        self._channel: Channel | None = None
        self._next_height: int | None = None  # Of the channel's next frame, by its validator's claim.
        self._cursor_errors: dict[str, Exception] = {}
        self._cursor_deadline: float | None = None
        # Each endpoint is used once per round, so no group of endpoints can keep the stream among themselves.
        self._tried_endpoints: set[str] = set()
        # Of MAX_FRAME_INTERVAL_S. A large frame can take longer on every endpoint.
        self._timeout_scale = LimitScale(context.transport.agreement_count)
        self._failure_count = 0
        self._late_check_limit = MIN_LATE_CHECK_COUNT
        self._updates: deque[tuple[T, int]] = deque()
        self._unread_bytes = 0
        self._is_readable = asyncio.Event()
        self._is_drained = asyncio.Event()
        self._end_cause: Exception | None = None

    @abstractmethod
    async def make_subscribe_frame(self) -> frames.SubscribeFrame:
        """Called before each subscription."""

    @abstractmethod
    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        """Gets one `subscribed`, then contiguous `stream` frames. Raises ProtocolError to use another endpoint."""

    @abstractmethod
    def handle_disconnect(self) -> None:
        """Drops whatever rests on the last validator's claims."""

    async def prepare_request(self, endpoint: str, request: frames.SubscribeFrame) -> frames.SubscribeFrame:
        """Adapts the result of `make_subscribe_frame` to `endpoint`."""
        return request

    def enable_skipping(self) -> bool:
        """No reachable endpoint can continue from the cursor. Returns whether a later start is still worth a try."""
        return False

    def add_update(self, update: T, size_bytes: int) -> None:
        self._updates.append((update, size_bytes))
        self._unread_bytes += size_bytes
        self._is_readable.set()
        if self._unread_bytes > MAX_UNREAD_BYTES and self._channel is not None:
            self._is_drained.clear()
            self._channel.end_channel(BufferFullError())

    def record_progress(self) -> None:
        self._cursor_errors.clear()
        self._cursor_deadline = None
        self._failure_count = 0

    async def read_update(self) -> T:
        """A cancelled call loses nothing."""
        if self._end_cause is None and self not in self._context.subscriptions:
            if self._transport.is_closed:
                raise ClientClosedError
            task = self._context.subscriptions[self] = asyncio.create_task(self.run_subscription())
            task.add_done_callback(self._handle_task_end)
        while not self._updates:
            if self._end_cause is not None:
                raise self._end_cause
            self._is_readable.clear()
            await self._is_readable.wait()
        update, size_bytes = self._updates.popleft()
        self._unread_bytes -= size_bytes
        if not self._updates:
            self._is_drained.set()
        return update

    def end_subscription(self, cause: Exception) -> None:
        """Discards the unread updates. Every further read raises `cause`."""
        self._updates.clear()
        self._end_cause = cause
        self._is_readable.set()
        if self._channel is not None:
            self._channel.end_channel(cause)
        if task := self._context.subscriptions.get(self):
            task.cancel()

    async def run_subscription(self) -> None:
        while True:
            if self._unread_bytes > MAX_UNREAD_BYTES:
                await self._is_drained.wait()
            self._context.monitor.keep_running()
            endpoint = await self._choose_endpoint()
            request = await self.make_subscribe_frame()
            # The queries for the frame have demoted the endpoints that do not answer.
            self.endpoint = endpoint or self._transport.ranking.choose_endpoint(self._tried_endpoints)
            channel = Channel(await self.prepare_request(self.endpoint, request), self._check_frame)
            self._channel, self._next_height = channel, None
            connection = self._context.pool.open_channel(self.endpoint, channel)
            try:
                await self._check_progress(channel, self.endpoint)
            finally:
                connection.remove_channel(channel)
            self.handle_disconnect()
            await self._handle_failure(connection, channel.end_cause.result())

    async def _choose_endpoint(self) -> str | None:
        """Returns None unless the last subscription has failed."""
        if self._failure_count == 0:
            if len(self._tried_endpoints) == len(self._transport.endpoints):
                self._tried_endpoints.clear()
            return None
        while True:
            excluded = self._tried_endpoints | self._cursor_errors.keys()
            candidates = [endpoint for endpoint in self._transport.ranking.endpoints if endpoint not in excluded]
            if endpoint := await self._context.monitor.find_responsive_endpoint(candidates):
                return endpoint
            self._transport.check_configuration()
            self._end_round()
            await asyncio.sleep(RETRY_DELAY_S)

    def _end_round(self) -> None:
        """Every reachable endpoint has failed."""
        remaining_endpoints = self._tried_endpoints - self._cursor_errors.keys()
        self._tried_endpoints.clear()
        if len(remaining_endpoints) < self._transport.agreement_count:
            self._transport.list_length_scale.accept_excess(remaining_endpoints)
            self._timeout_scale.accept_excess(remaining_endpoints)
        if len(self._cursor_errors) < self._transport.agreement_count or self.enable_skipping():
            self._cursor_errors.clear()
            return
        self._cursor_deadline = self._cursor_deadline or time.monotonic() + self._transport.settings.query_timeout_s
        if not remaining_endpoints or time.monotonic() > self._cursor_deadline:
            raise StreamError(f"no validator can continue the stream: {self._cursor_errors}")

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        del self._context.subscriptions[self]
        error = None if task.cancelled() else task.exception()
        self._end_cause = self._end_cause or (error if isinstance(error, Exception) else ClientClosedError())
        self._is_readable.set()

    def _check_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if isinstance(frame, frames.StreamFrame):
            check_frame_heights(frame, self._next_height)
            if isinstance(frame.stream, frames.BookStream):
                self._check_proven_height(frame.height - (MAX_UNPROVEN_BOOK_HEIGHTS if frame.book_changes else 0))
            elif frame.proof is None:
                self._check_proven_height(frame.height)
            self._next_height = frame.height + 1
        elif isinstance(frame, frames.SubscribedFrame):
            assert self._channel is not None
            is_requested = frame.from_height > 0 and self._channel.request.from_height in (None, frame.from_height)
            if self._next_height is not None or not is_requested:
                raise ProtocolError(f"unexpected `subscribed` from height {frame.from_height}")
            if self._channel.request.from_height is None:
                self._check_proven_height(frame.from_height - 1)
            self._next_height = frame.from_height
        self.handle_frame(frame, size_bytes)

    def _check_proven_height(self, height: int) -> None:
        if height > self._verifier.highest_height:
            raise ProtocolError(f"a frame claims a height beyond the proven {self._verifier.highest_height}")

    async def _check_progress(self, channel: Channel, endpoint: str) -> None:
        """Returns when `channel` has ended, and ends it if its height departs from the chain's proven height."""
        height, proven_height = 0, self._verifier.highest_height
        recent_heights = deque([0] * round(MAX_FRAME_INTERVAL_S / PROBE_INTERVAL_S))
        idle_s, idle_start_time_ms, late_count = 0.0, 0, 0
        while not (await asyncio.wait([channel.end_cause], timeout=PROBE_INTERVAL_S))[0]:
            self._context.monitor.keep_running()
            progress = (self._next_height or 1) - 1 - height
            chain_progress = self._verifier.highest_height - proven_height
            height += progress
            recent_heights.append(height)
            if progress > 0 or idle_start_time_ms == 0:
                idle_s, idle_start_time_ms = 0.0, self._verifier.highest_time_ms
                proven_height += chain_progress
            else:
                idle_s += PROBE_INTERVAL_S
            if progress > 0:
                late_count = self._count_late_checks(late_count, height, progress < MIN_CATCH_UP_RATIO * chain_progress)
            elif late_count > 0:
                late_count += 1
            timeout_scale = 1 if self._next_height is None else self._timeout_scale.get_scale()
            # A halted chain sends no frames on any validator.
            chain_idle_s = (self._verifier.highest_time_ms - idle_start_time_ms) / 1000 if height else idle_s
            if min(idle_s, chain_idle_s) >= timeout_scale * MAX_FRAME_INTERVAL_S:
                if self._next_height is not None:
                    self._timeout_scale.record_excess(endpoint, timeout_scale)
                channel.end_channel(TimeoutError(f"the stream has stayed at height {height} for {idle_s} s"))
            elif recent_heights.popleft() > self._verifier.highest_height:
                channel.end_channel(TimeoutError(f"no validator proves the stream's height {height}"))
            elif late_count >= self._late_check_limit and len(self._transport.endpoints) > 1:
                # If this process is the slow side, every endpoint looks late.
                self._late_check_limit = min(2 * self._late_check_limit, MAX_LATE_CHECK_COUNT)
                channel.end_channel(TimeoutError(f"the stream is at height {height}, the chain at {proven_height}"))

    def _count_late_checks(self, late_count: int, height: int, is_slow: bool) -> int:
        if self._context.monitor.is_late(height):
            return late_count + 1 if is_slow else 0
        self._late_check_limit = max(MIN_LATE_CHECK_COUNT, self._late_check_limit - 1)
        self._context.pool.backoff_factor = 1.0
        if self._failure_count == 0:
            self._tried_endpoints.clear()
            self._timeout_scale.reset_scale()
        return 0

    async def _handle_failure(self, connection: StreamConnection, error: Exception) -> None:
        endpoint = connection.endpoint
        if type(error) is not ResubscribeError:
            self._tried_endpoints.add(endpoint)
        if isinstance(error, ResubscribeError):
            return
        self._transport.check_configuration()
        if isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE):
            raise StreamError(f"cannot open a connection: {error}")
        if isinstance(error, CursorError | HistoryUnavailableError):
            self._cursor_errors[endpoint] = error
        if not isinstance(error, HistoryUnavailableError) and error is not connection.failure:
            self._transport.record_failure(endpoint, error)
        self._failure_count += 1
