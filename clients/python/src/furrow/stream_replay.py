"""Reads a range of a stream's heights from one endpoint, without proofs, for an audit."""

import asyncio
from collections.abc import Callable

from furrow import frames
from furrow.connection import Connection
from furrow.errors import ProtocolError
from furrow.stream_connection import check_frame_heights, make_unsubscribed_error
from furrow.transport import Transport


class _ReplayConnection(Connection):
    """It shares no connection with the client's streams, so it neither delays them nor counts towards their limits."""

    def __init__(
        self,
        transport: Transport,
        endpoint: str,
        request: frames.SubscribeFrame,
        on_frame: Callable[[frames.StreamFrame], bool | None],
    ) -> None:
        super().__init__(transport, endpoint)
        self.outcome: asyncio.Future[bool | Exception] = asyncio.Future()
        self._unsent_request: frames.SubscribeFrame | None = request
        self._from_height = request.from_height
        self._next_height: int | None = None
        self._on_frame = on_frame
        self.wake_writer()

    def take_frame(self) -> frames.ClientFrame | None:
        request, self._unsent_request = self._unsent_request, None
        return request

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if self.outcome.done():
            return
        match frame:
            case frames.SubscribedFrame() if self._next_height is None:
                self._next_height = self._from_height
            case frames.StreamFrame():
                check_frame_heights(frame, self._next_height)
                self._next_height = frame.height + 1
                if (result := self._on_frame(frame)) is not None:
                    self.outcome.set_result(result)
            case frames.UnsubscribedFrame():
                self.outcome.set_result(make_unsubscribed_error(frame))
            case _:
                raise ProtocolError(f"unexpected {type(frame).__name__} in the replay of a stream")

    def handle_failure(self, error: Exception) -> None:
        if not self.outcome.done():
            self.outcome.set_result(error)


async def replay_stream(
    transport: Transport,
    endpoint: str,
    stream: frames.Stream,
    from_height: int,
    on_frame: Callable[[frames.StreamFrame], bool | None],
) -> bool:
    """Passes contiguous frames to `on_frame`, and returns its first result other than None."""
    request = frames.SubscribeFrame(stream, from_height, send_pending_results=False, send_proofs=False)
    connection = _ReplayConnection(transport, endpoint, request, on_frame)
    try:
        outcome = await connection.outcome
    finally:
        connection.task.cancel()
        await asyncio.wait([connection.task])  # Unlike `gather`, it does not pass a cancellation to the closing socket.
    if isinstance(outcome, Exception):
        raise outcome
    return outcome
