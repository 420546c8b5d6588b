"""The connections that streams share."""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from furrow import frames
from furrow.connection import Connection
from furrow.errors import ProtocolError, StreamError
from furrow.proof_records import AccountQuery, BookQuery, QuorumCertificate, StateQuery
from furrow.proofs import ProofVerifier
from furrow.transport import HistoryUnavailableError, Transport

# The validators' default limit.
MAX_SUBSCRIPTIONS_PER_CONNECTION = 1024
# A connection carries one subscription per stream, so each further reader of the same events needs another.
MAX_STREAM_CONNECTIONS = 64
MIN_KEEPALIVE_TIMEOUT_S = 0.5
FINALITY_INTERVAL_MS = 500
MAX_STATE_INTERVAL_S = 2.0
BOOK_COPY_INTERVAL_MS = 250
# The validator conflates book changes over one more step for each this many books, which keeps a connection below
# about 4,000 book frames a second.
BOOK_INTERVAL_STEP_MS = 10
BOOKS_PER_INTERVAL_STEP = 40

FrameHandler = Callable[[frames.ServerFrame, int], None]  # Takes a frame and its size in bytes.


@dataclass(eq=False, slots=True)
class Channel:
    """One subscription on one connection. `on_frame` raises ProtocolError to end it."""

    request: frames.SubscribeFrame
    on_frame: FrameHandler
    end_cause: asyncio.Future[Exception] = field(default_factory=asyncio.Future)

    def end_channel(self, cause: Exception) -> None:
        if not self.end_cause.done():
            self.end_cause.set_result(cause)

    def deliver_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if not self.end_cause.done():
            try:
                self.on_frame(frame, size_bytes)
            except ProtocolError as error:
                self.end_channel(error)


class StreamConnection(Connection):
    def __init__(self, pool: "StreamConnectionPool", transport: Transport, endpoint: str) -> None:
        super().__init__(transport, endpoint)
        self._pool = pool
        self._channels: dict[frames.Stream, list[Channel]] = {}  # Only a state stream has several.
        self._last_state_frames: dict[frames.Stream, frames.StateFrame] = {}
        # Frames of these streams are dropped until the validator confirms the end of their subscription.
        self._closing_streams: set[frames.Stream] = set()
        self._unsent_frames: deque[frames.ClientFrame] = deque()
        self._book_count = 0
        self._book_interval_ms: int | None = None
        self._signed_certificate: QuorumCertificate | None = None

    def can_add_stream(self, stream: frames.Stream) -> bool:
        if stream in self._channels:
            # A further reader can join between any two frames, unless a proof can have several parts.
            return isinstance(stream, frames.StateStream) and not isinstance(stream.query, AccountQuery)
        subscription_count = len(self._channels) + len(self._closing_streams)
        return stream not in self._closing_streams and subscription_count < MAX_SUBSCRIPTIONS_PER_CONNECTION

    def add_channel(self, channel: Channel) -> None:
        stream = channel.request.stream
        self._book_count += isinstance(stream, frames.BookStream)
        if stream not in self._channels:
            self._unsent_frames.append(channel.request)
            self.wake_writer()
        elif frame := self._last_state_frames.get(stream):
            channel.deliver_frame(frame, 0)
        self._channels.setdefault(stream, []).append(channel)

    def remove_channel(self, channel: Channel) -> None:
        stream = channel.request.stream
        self._book_count -= isinstance(stream, frames.BookStream)
        if (channels := self._channels.get(stream, [])) == [channel]:
            self._remove_stream(stream)
            self._closing_streams.add(stream)
            self._unsent_frames.append(frames.UnsubscribeFrame(stream))
            self.wake_writer()
        elif channel in channels:
            channels.remove(channel)
        if not self._channels:
            self._pool.close_connection(self)

    def take_frame(self) -> frames.ClientFrame | None:
        book_interval_ms = self._book_count // BOOKS_PER_INTERVAL_STEP * BOOK_INTERVAL_STEP_MS
        if book_interval_ms != self._book_interval_ms:
            self._book_interval_ms = book_interval_ms
            return frames.ConfigureFrame(FINALITY_INTERVAL_MS, book_interval_ms, omit_repeated_signatures=True)
        return self._unsent_frames.popleft() if self._unsent_frames else None

    def get_keepalive_timeout_s(self) -> float:
        # A pong can wait behind a large frame on a slow link, so each timeout doubles the next one.
        timeout_s = max(MIN_KEEPALIVE_TIMEOUT_S, self._transport.get_response_timeout_s(self.endpoint, 1))
        return min(timeout_s * self._pool.backoff_factor, 2 * super().get_keepalive_timeout_s())

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        match frame:
            case frames.StreamFrame() | frames.SubscribedFrame() | frames.PendingStreamFrame() | frames.CandleFrame():
                self._deliver_frame(frame.stream, frame, size_bytes)
            case frames.StateFrame():
                if (stream := self._pool.make_state_stream(frame.query)) in self._channels:
                    self._last_state_frames[stream] = frame
                self._deliver_frame(stream, frame, size_bytes)
            case frames.FinalityFrame():
                self._pool.verifier.verify_finality(frame.finality)
            case frames.UnsubscribedFrame():
                self._handle_unsubscribed(frame)
            case frames.RetractedFrame():
                for channel in itertools.chain(*self._channels.values()):
                    if channel.request.send_pending_results:
                        channel.deliver_frame(frame, size_bytes)
            case frames.RefusedFrame():
                raise ConnectionError(f"the validator refused a frame with {frame.code}: {frame.message:.200}")
            case _:
                raise ProtocolError(f"unexpected {type(frame).__name__} on a connection without requests")

    def handle_failure(self, error: Exception) -> None:
        self._pool.remove_connection(self, error)
        for channel in itertools.chain(*self._channels.values()):
            channel.end_channel(error)

    def _deliver_frame(self, stream: frames.Stream, frame: frames.ServerFrame, size_bytes: int) -> None:
        if channels := self._channels.get(stream):
            for channel in channels:
                channel.deliver_frame(frame, size_bytes)
        elif stream not in self._closing_streams:
            raise ProtocolError(f"a frame for {stream}, which is not subscribed")

    def _remove_stream(self, stream: frames.Stream) -> list[Channel]:
        self._last_state_frames.pop(stream, None)
        return self._channels.pop(stream, [])

    def restore_signatures(self, certificate: QuorumCertificate) -> None:
        """The validator omits signatures that it has just sent."""
        if certificate.signatures:
            self._signed_certificate = certificate
        elif self._signed_certificate is not None:
            certificate.signatures = self._signed_certificate.signatures

    def _handle_unsubscribed(self, frame: frames.UnsubscribedFrame) -> None:
        if channels := self._remove_stream(frame.stream):
            error_type = HistoryUnavailableError if frame.code == "history_unavailable" else ConnectionError
            for channel in channels:
                channel.end_channel(error_type(f"the node ended the stream with {frame.code}: {frame.message:.200}"))
        elif frame.code in (None, "not_found"):  # Any other code has crossed the `unsubscribe`, whose answer follows.
            self._closing_streams.discard(frame.stream)


class StreamConnectionPool:
    def __init__(self, transport: Transport, verifier: ProofVerifier) -> None:
        self.verifier = verifier
        self.backoff_factor = 1.0
        self._transport = transport
        self._connections: list[StreamConnection] = []
        self._tasks: set[asyncio.Task[None]] = set()

    def make_state_stream(self, query: StateQuery) -> frames.StateStream:
        """A frame names only its query, so all subscriptions to one query have the same interval."""
        interval_ms = math.ceil(1000 * min(self._transport.settings.audit_interval_s, MAX_STATE_INTERVAL_S))
        return frames.StateStream(query, BOOK_COPY_INTERVAL_MS if isinstance(query, BookQuery) else interval_ms)

    def open_channel(self, endpoint: str, channel: Channel) -> StreamConnection:
        stream = channel.request.stream
        candidates = [connection for connection in self._connections if connection.endpoint == endpoint]
        connection = next((candidate for candidate in candidates if candidate.can_add_stream(stream)), None)
        if connection is None:
            if len(candidates) >= MAX_STREAM_CONNECTIONS:
                raise StreamError(f"{stream} is already open {len(candidates)} times; share one stream between readers")
            connection = StreamConnection(self, self._transport, endpoint)
            self._connections.append(connection)
            self._tasks.add(connection.task)
            connection.task.add_done_callback(self._tasks.discard)
        connection.add_channel(channel)
        return connection

    def remove_connection(self, connection: StreamConnection, error: Exception) -> None:
        if connection in self._connections:
            self._connections.remove(connection)
        if isinstance(error, TimeoutError) and connection.is_open:
            self.backoff_factor *= 2

    def close_connection(self, connection: StreamConnection) -> None:
        if connection in self._connections:
            self._connections.remove(connection)
            connection.task.cancel()

    async def close(self) -> None:
        for connection in list(self._connections):
            self.close_connection(connection)
        await asyncio.gather(*self._tasks, return_exceptions=True)
