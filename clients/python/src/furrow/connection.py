"""One WebSocket connection, which ends when its validator fails, lies or stops answering pings."""

import asyncio
import struct
from abc import ABC, abstractmethod
from contextlib import suppress
from socket import SO_LINGER, SOL_SOCKET

import aiohttp

from furrow import frames
from furrow.epoch_download import find_frame_certificate
from furrow.errors import ClientClosedError, ListLengthError, ProtocolError, SizeLimitError
from furrow.proof_records import QuorumCertificate
from furrow.transport import ENDPOINT_ERRORS, MAX_MESSAGE_BYTES, Transport, convert_library_errors

# A failed validator never completes the closing handshake.
CLOSE_TIMEOUT_S = 0.05
KEEPALIVE_INTERVAL_S = 0.25


class _MessageLimiter(asyncio.Protocol):
    """Counts the bytes on their way to aiohttp, whose old versions buffer a whole frame before checking its size."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse, owner: "Connection") -> None:
        self.byte_count = 0  # Since the last whole message.
        self._owner = owner
        connection = socket._response.connection
        if connection is None or connection.transport is None or connection.protocol is None:
            raise ConnectionError("the WebSocket ended after its handshake")
        self._transport, self._protocol = connection.transport, connection.protocol
        self._transport.set_protocol(self)

    def abort_transport(self) -> None:
        with suppress(AttributeError):  # asyncio has already released a closed transport.
            self._transport.abort()

    def data_received(self, data: bytes) -> None:
        if self.byte_count > self._owner.max_message_bytes:
            self._transport.abort()
        else:
            self.byte_count += len(data)
            self._owner.received_count += 1
            self._protocol.data_received(data)

    def eof_received(self) -> None:
        self._protocol.eof_received()

    def connection_lost(self, error: Exception | None) -> None:
        self._protocol.connection_lost(error)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()


class Connection(ABC):
    """Connects when it is constructed. Subclasses supply the frames to send and handle those that arrive.

    The reader never waits for the writer or for a consumer, so aiohttp queues at most one read of the socket,
    or `max_message_bytes` while epoch proofs are fetched.
    """

    def __init__(self, transport: Transport, endpoint: str) -> None:
        self.endpoint = endpoint
        self.is_open = False
        self.failure: Exception | None = None
        self.received_count = 0  # Of reads, so that a long message does not look like silence.
        self._size_scale = transport.size_scale.get_scale()
        self._list_length_scale = transport.list_length_scale.get_scale()
        self.max_message_bytes = self._size_scale * MAX_MESSAGE_BYTES
        self._transport = transport
        self._has_output = asyncio.Event()
        self._is_ping_due = False
        self._unanswered_ping: bytes | None = None
        self.task = asyncio.create_task(self._run_connection())

    @abstractmethod
    def take_frame(self) -> frames.ClientFrame | None:
        """Returns the next frame to send. It is called after `wake_writer`, until it returns None."""

    @abstractmethod
    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        """Raises ProtocolError to end the connection."""

    @abstractmethod
    def handle_failure(self, error: Exception) -> None:
        """Called once, unless `task` is cancelled first."""

    async def prepare_output(self) -> None:
        """Called after `wake_writer`, before `take_frame`."""
        return

    def restore_signatures(self, certificate: QuorumCertificate) -> None:
        """A connection that sets `omit_repeated_signatures` overrides it."""
        return

    def get_keepalive_timeout_s(self) -> float:
        return self._transport.settings.failover_timeout_s

    def wake_writer(self) -> None:
        self._has_output.set()

    def send_ping(self) -> None:
        self._is_ping_due = True
        self.wake_writer()

    async def _run_connection(self) -> None:
        limiter, tasks = None, []
        try:
            with convert_library_errors():
                socket = await self._transport.open_socket(self.endpoint, self.max_message_bytes)
                limiter = _MessageLimiter(socket, self)
                self.is_open = True
                self.received_count += 1
                loops = (self._read_messages(socket, limiter), self._write_messages(socket), self._check_liveness())
                tasks = [asyncio.create_task(loop) for loop in loops]
                finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                finished_tasks.pop().result()
        except ENDPOINT_ERRORS as error:
            self.failure = error
            if isinstance(error, SizeLimitError):
                self._transport.record_size_excess(self.endpoint, self._size_scale)
            elif isinstance(error, ListLengthError):
                self._transport.list_length_scale.record_excess(self.endpoint, self._list_length_scale)
            self._transport.record_failure(self.endpoint, error)
            self.handle_failure(error)
        except ClientClosedError:
            pass
        finally:
            if limiter is not None:
                await _close_socket(socket, limiter, tasks)

    async def _read_messages(self, socket: aiohttp.ClientWebSocketResponse, limiter: _MessageLimiter) -> None:
        decode_frame = frames.SERVER_FRAME_CODEC.scale_list_limit(self._list_length_scale).decode_value
        while True:
            limiter.byte_count = 0
            kind, data, _ = await socket.receive()
            if kind is aiohttp.WSMsgType.BINARY:
                frame = decode_frame(data)
                if (certificate := find_frame_certificate(frame)) is not None:
                    self.restore_signatures(certificate)
                    if self._transport.settings.verify_proofs or isinstance(frame, frames.StateFrame):
                        await self._transport.epoch_downloader.prepare_certificates(self.endpoint, [certificate])
                self.handle_frame(frame, len(data))
            elif kind is aiohttp.WSMsgType.PONG:
                continue
            elif kind is aiohttp.WSMsgType.PING:
                self._unanswered_ping = data
                self.wake_writer()
            elif isinstance(data, aiohttp.WebSocketError) and data.code != aiohttp.WSCloseCode.MESSAGE_TOO_BIG:
                raise ProtocolError(f"invalid WebSocket message: {data}")
            elif isinstance(data, aiohttp.WebSocketError) or limiter.byte_count > self.max_message_bytes:
                raise SizeLimitError(f"a WebSocket message exceeds {self.max_message_bytes} bytes")
            else:
                raise ConnectionError(f"the WebSocket ended with a message of type {kind.name}")

    async def _write_messages(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            await self._has_output.wait()
            self._has_output.clear()
            await self.prepare_output()
            while (frame := self.take_frame()) is not None:
                await socket.send_bytes(frames.CLIENT_FRAME_CODEC.encode_value(frame))
            if self._is_ping_due:
                self._is_ping_due = False
                await socket.ping()
            if (payload := self._unanswered_ping) is not None:
                self._unanswered_ping = None
                await socket.pong(payload)

    async def _check_liveness(self) -> None:
        # Counts intervals instead of reading the clock, so that a blocked event loop does not look like a silent peer.
        silence_s = 0.0
        while silence_s <= KEEPALIVE_INTERVAL_S + self.get_keepalive_timeout_s():
            previous_count = self.received_count
            await asyncio.sleep(KEEPALIVE_INTERVAL_S)
            silence_s = silence_s + KEEPALIVE_INTERVAL_S if self.received_count == previous_count else 0.0
            if silence_s == KEEPALIVE_INTERVAL_S:
                self.send_ping()
        raise TimeoutError(f"no message and no pong for {silence_s} s")


async def _close_socket(
    socket: aiohttp.ClientWebSocketResponse, limiter: _MessageLimiter, tasks: list[asyncio.Task[None]]
) -> None:
    """Cancels `tasks`, and discards the output that asyncio and the kernel would keep until the peer reads it."""
    if (stream_socket := socket.get_extra_info("socket")) is not None:
        with suppress(OSError):  # It is already closed.
            stream_socket.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack("ii", 1, 0))
    try:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        # In a task that was cancelled, `asyncio.timeout` of Python 3.11.2 raises CancelledError.
        with suppress(TimeoutError):
            await asyncio.wait_for(socket.close(), CLOSE_TIMEOUT_S)
    finally:
        limiter.abort_transport()
