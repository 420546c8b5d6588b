"""Keeps one stream subscribed on a validator that is current, and buffers its updates for the reader."""

import asyncio
import errno
import logging
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from furrow import frames
from furrow.errors import ClientClosedError, ProtocolError, StreamError, UnavailableError
from furrow.height_search import BlockTimes
from furrow.monitor import PROBE_INTERVAL_S, ChainMonitor
from furrow.proof_records import StateQuery
from furrow.proofs import ProofVerifier
from furrow.proven_state import ProvenState
from furrow.queries import QueryRunner
from furrow.state_assembler import StateAssembler
from furrow.stream_connection import Channel, FrameHandler, StreamConnection, StreamConnectionPool
from furrow.stream_progress import ChannelProgress, ProgressChecker
from furrow.transport import RETRY_DELAY_S, HistoryUnavailableError, Transport

# A stream unsubscribes while the frames of its unread updates exceed this, and resumes once they are read.
MAX_UNREAD_BYTES = 4 << 20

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
    block_times: BlockTimes
    pool: StreamConnectionPool
    subscriptions: dict["Subscription[Any]", asyncio.Task[None]] = field(default_factory=dict)

    async def close(self) -> None:
        tasks = list(self.subscriptions.values())
        for subscription in list(self.subscriptions):
            subscription.end_subscription(ClientClosedError())
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.pool.close()


class Subscription(ABC, Generic[T]):
    """Runs in its own task from the first read. Subclasses hold the position, and turn frames into updates."""

    def __init__(self, context: StreamContext) -> None:
        self.endpoint: str | None = None
        self._context = context
        self._transport = context.transport
        self._verifier = context.verifier
        # The channels at the current endpoint, which end together.
        self._channels: dict[Channel, tuple[StreamConnection, ChannelProgress]] = {}
        self._attempt: asyncio.Future[Exception] | None = None
        self._cursor_errors: dict[str, Exception] = {}
        self._cursor_deadline: float | None = None
        # Each endpoint is used once per round, so no group of endpoints can keep the stream among themselves.
        self._tried_endpoints: set[str] = set()
        self._progress_checker = ProgressChecker(context.transport, context.verifier, context.monitor)
        self._failure_count = 0
        self._updates: deque[tuple[T, int]] = deque()
        self._unread_bytes = 0
        self._is_readable = asyncio.Event()
        self._is_drained = asyncio.Event()
        self._end_cause: Exception | None = None

    async def prepare_start(self) -> None:
        """Called once, before the first subscription."""
        return

    @abstractmethod
    async def open_channels(self, endpoint: str) -> None:
        """Calls `open_channel`. It is cancelled when a channel ends."""

    def handle_disconnect(self) -> None:
        """Drops whatever rests on the last validator's claims."""
        return

    def check_updates(self) -> None:
        """Called once per PROBE_INTERVAL_S. Raises TimeoutError to use another endpoint."""
        return

    def classify_failure(self, _endpoint: str, error: Exception) -> Exception:
        """Returns the cause that counts for the end of an attempt."""
        return error

    async def wait_for_current_height(self) -> int:
        """Retries without a limit."""
        while True:
            try:
                return await self._context.queries.fetch_current_height()
            except UnavailableError as error:
                self._transport.log_message(logging.WARNING, "a stream cannot start yet: %s", error)
                await asyncio.sleep(RETRY_DELAY_S)

    def open_channel(self, request: frames.SubscribeFrame, on_frame: FrameHandler) -> ChannelProgress:
        """`on_frame` gets one `subscribed`, then contiguous frames. It raises ProtocolError to use another endpoint."""

        def check_frame(frame: frames.ServerFrame, size_bytes: int) -> None:
            progress.record_frame(frame)
            on_frame(frame, size_bytes)

        progress = ChannelProgress(request, self._verifier)
        self._add_channel(request, check_frame, progress)
        return progress

    def open_state_channel(self, query: StateQuery, on_state: Callable[[ProvenState], None]) -> None:
        def verify_frame(frame: frames.ServerFrame, _size_bytes: int) -> None:
            if isinstance(frame, frames.StateFrame) and (state := assembler.add_part(frame)):
                if state.height >= min_height:  # A replay of older states must not look like a stream that catches up.
                    progress.next_height = max(progress.next_height or 0, state.height + 1)
                on_state(state)

        stream, min_height = self._context.pool.make_state_stream(query), max(1, self._verifier.highest_height)
        request = frames.SubscribeFrame(stream, min_height, send_pending_results=False, send_proofs=True)
        assembler = StateAssembler(self._verifier)
        progress = ChannelProgress(request, self._verifier)
        self._add_channel(request, verify_frame, progress)

    def _add_channel(self, request: frames.SubscribeFrame, on_frame: FrameHandler, progress: ChannelProgress) -> None:
        assert self.endpoint is not None and self._attempt is not None
        channel = Channel(request, on_frame, self._attempt)
        self._channels[channel] = self._context.pool.open_channel(self.endpoint, channel), progress

    def enable_skipping(self) -> bool:
        """No reachable endpoint can continue from the cursor. Returns whether a later start is still worth a try."""
        return False

    def add_update(self, update: T, size_bytes: int) -> None:
        self._updates.append((update, size_bytes))
        self._unread_bytes += size_bytes
        self._is_readable.set()
        if self._unread_bytes > MAX_UNREAD_BYTES:
            self._is_drained.clear()
            self._end_attempt(BufferFullError())

    def record_progress(self) -> None:
        self._cursor_errors.clear()
        self._cursor_deadline = None
        self._failure_count = 0

    async def read_update(self) -> T:
        """A cancelled call loses nothing."""
        self._transport.check_event_loop()
        if self._end_cause is None and self not in self._context.subscriptions:
            if self._transport.is_closed:
                raise ClientClosedError
            task = self._context.subscriptions[self] = asyncio.create_task(self._run_subscription())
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
        self._end_attempt(cause)
        if task := self._context.subscriptions.get(self):
            task.cancel()

    def _end_attempt(self, cause: Exception) -> None:
        if self._attempt is not None and not self._attempt.done():
            self._attempt.set_result(cause)

    async def _run_subscription(self) -> None:
        await self.prepare_start()
        while True:
            if self._unread_bytes > MAX_UNREAD_BYTES:
                await self._is_drained.wait()
            self._context.monitor.keep_running()
            self.endpoint = endpoint = await self._choose_endpoint()
            try:
                error = await self._run_attempt(endpoint)
                is_recorded = any(connection.failure is error for connection, _ in self._channels.values())
            finally:
                while self._channels:
                    channel, (connection, _) = self._channels.popitem()
                    connection.remove_channel(channel)
            self.handle_disconnect()
            self._handle_failure(endpoint, self.classify_failure(endpoint, error), is_recorded)

    async def _run_attempt(self, endpoint: str) -> Exception:
        """Returns the cause that ends the channels at `endpoint`."""
        self._attempt = attempt = asyncio.get_running_loop().create_future()
        opener = asyncio.create_task(self.open_channels(endpoint))
        try:
            while True:
                pending: list[asyncio.Future[Any]] = [attempt] if opener.done() else [attempt, opener]
                await asyncio.wait(pending, timeout=PROBE_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED)
                if attempt.done():
                    break
                if opener.done():
                    opener.result()
                self._context.monitor.keep_running()
                self._check_progress(endpoint)
        finally:
            opener.cancel()
            await asyncio.gather(opener, return_exceptions=True)
        cause: Exception = attempt.result()
        return cause

    def _check_progress(self, endpoint: str) -> None:
        channels = [progress for _, progress in self._channels.values()]
        try:
            for channel in channels:
                self._progress_checker.check_channel(endpoint, channel)
            self.check_updates()
        except TimeoutError as error:
            return self._end_attempt(error)
        if all(channel.is_current for channel in channels):
            self._context.pool.backoff_factor = 1.0
            if self._failure_count == 0:
                self._tried_endpoints.clear()
                self._progress_checker.timeout_scale.reset_scale()

    async def _choose_endpoint(self) -> str:
        if self._failure_count == 0:
            if len(self._tried_endpoints) == len(self._transport.endpoints):
                self._tried_endpoints.clear()
            return self._transport.ranking.choose_endpoint(self._tried_endpoints)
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
            self._progress_checker.timeout_scale.accept_excess(remaining_endpoints)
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

    def _handle_failure(self, endpoint: str, error: Exception, is_recorded: bool) -> None:
        if type(error) is not ResubscribeError:
            self._tried_endpoints.add(endpoint)
        if isinstance(error, ResubscribeError):
            return
        self._transport.check_configuration()
        self._transport.epoch_downloader.check_endpoint_count()
        if isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE):
            raise StreamError(f"cannot open a connection: {error}")
        if isinstance(error, CursorError | HistoryUnavailableError):
            self._cursor_errors[endpoint] = error
        if not isinstance(error, HistoryUnavailableError) and not is_recorded:
            self._transport.record_failure(endpoint, error)
        self._failure_count += 1
