"""The connections that carry requests and their results."""

import asyncio
import itertools
from collections.abc import Callable, Container, Iterator
from typing import cast

from furrow import frames
from furrow.connection import Connection
from furrow.errors import ProtocolError
from furrow.refusals import OUTAGE_MESSAGE, OUTAGE_REFUSALS, OUTAGE_RETRY_AFTER_MS
from furrow.submission import Version
from furrow.transport import ENDPOINT_ERRORS, Transport

# With requests of at most 16 KiB, a frame stays below the validator's limit of 1 MiB.
MAX_REQUESTS_PER_FRAME = 60
# A request is accepted, pending and retracted in a few forks, and then decided. More frames than this are a flood.
MAX_FRAMES_PER_REQUEST = 64
# While requests wait, a connection is pinged after this much silence.
PING_DELAY_S = 0.05
# TCP, TLS, the status query and the WebSocket handshake.
CONNECT_ROUND_TRIP_COUNT = 4

FrameHandler = Callable[[str, frames.ServerFrame], None]
FailureHandler = Callable[[str, Exception], None]


def _take_batch(versions: dict[bytes, Version]) -> list[Version]:
    return [versions.pop(request_id) for request_id in list(itertools.islice(versions, MAX_REQUESTS_PER_FRAME))]


class RequestConnection(Connection):
    """Its queues hold only undecided requests, so `max_in_flight_requests` bounds them."""

    def __init__(self, transport: Transport, endpoint: str, on_frame: FrameHandler, on_failure: FailureHandler) -> None:
        super().__init__(transport, endpoint)
        self._on_frame = on_frame
        self._on_failure = on_failure
        self._unsent_requests: dict[bytes, Version] = {}
        self._unsent_watches: dict[bytes, Version] = {}
        self._frame_budget = MAX_FRAMES_PER_REQUEST
        self._silence_s = 0.0
        self._previous_received_count = 0
        self._has_outage_refusal = False  # Since the last status query of `prepare_output`.

    def send_version(self, version: Version) -> None:
        self._unsent_requests[version.request_id] = version
        version.holders.add(self.endpoint)
        self._expect_answers(version)

    def watch_version(self, version: Version) -> None:
        self._unsent_watches[version.request_id] = version
        self._expect_answers(version)

    def _expect_answers(self, version: Version) -> None:
        version.endpoints.add(self.endpoint)
        max_budget = MAX_FRAMES_PER_REQUEST * self._transport.settings.max_in_flight_requests
        self._frame_budget = min(self._frame_budget, max_budget) + MAX_FRAMES_PER_REQUEST
        self.wake_writer()

    def withdraw_version(self, version: Version) -> None:
        """Removes it from the unsent output."""
        if self._unsent_requests.pop(version.request_id, None):
            version.holders.discard(self.endpoint)
        self._unsent_watches.pop(version.request_id, None)

    def add_waiting_time(self, elapsed_s: float) -> None:
        """Pings the validator if it has been silent for PING_DELAY_S of waiting time."""
        if self.received_count != self._previous_received_count:
            self._previous_received_count, self._silence_s = self.received_count, 0.0
        if self._silence_s < PING_DELAY_S <= self._silence_s + elapsed_s:
            self.send_ping()
        self._silence_s += elapsed_s

    def is_unresponsive(self, backoff_factor: int) -> bool:
        round_trip_count = 1 if self.is_open else CONNECT_ROUND_TRIP_COUNT
        timeout_s = backoff_factor * self._transport.get_response_timeout_s(self.endpoint, round_trip_count)
        return self.received_count == self._previous_received_count and self._silence_s > timeout_s

    async def prepare_output(self) -> None:
        """Withholds orders from a node whose status shows an outage: an unsent order's refusal is final at once."""
        while self._is_outage_likely() and self._list_refusable_ids():
            timeout_s = self._transport.get_response_timeout_s(self.endpoint, CONNECT_ROUND_TRIP_COUNT)
            try:
                async with asyncio.timeout(timeout_s):  # Cancels wait behind the orders.
                    code = (await self._transport.fetch_status(self.endpoint)).get("refusal")
            except ENDPOINT_ERRORS:
                return  # The WebSocket may still work.
            finally:
                self._has_outage_refusal = False
            if code in OUTAGE_REFUSALS and (request_ids := self._list_refusable_ids()):
                for request_id in request_ids:
                    self._unsent_requests.pop(request_id).unrefused_send_count += 1  # The refusal subtracts it.
                code = cast(frames.ErrorCode, code)
                frame = frames.RefusedFrame(request_ids, code, OUTAGE_RETRY_AFTER_MS, OUTAGE_MESSAGE)
                self._on_frame(self.endpoint, frame)

    def _is_outage_likely(self) -> bool:
        return self._has_outage_refusal or self._transport.get_refusal_code(self.endpoint) in OUTAGE_REFUSALS

    def _list_refusable_ids(self) -> list[bytes]:
        orders = (version for version in self._unsent_requests.values() if version.submission.payload.has_order)
        return [order.request_id for order in orders if not order.is_substitute and not order.unrefused_send_count]

    def take_frame(self) -> frames.ClientFrame | None:
        if batch := _take_batch(self._unsent_requests):
            for version in batch:
                version.unrefused_send_count += 1
                version.was_sent = True
                if not version.is_substitute:
                    version.submission.request.may_be_held = True
            has_callbacks = any(waiter.on_update for version in batch for waiter in version.submission.waiters)
            return frames.SubmitFrame([version.encoded for version in batch], has_callbacks)
        if batch := _take_batch(self._unsent_watches):
            return frames.WatchFrame([version.request_id for version in batch])
        return None

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        self._frame_budget -= 1
        if self._frame_budget < 0:
            raise ProtocolError(f"more than {MAX_FRAMES_PER_REQUEST} frames per request")
        if isinstance(frame, frames.RefusedFrame) and frame.code in OUTAGE_REFUSALS:
            self._has_outage_refusal = True
        self._on_frame(self.endpoint, frame)

    def handle_failure(self, error: Exception) -> None:
        self._on_failure(self.endpoint, error)


class RequestConnectionPool:
    """At most one connection for each endpoint, and the versions to which their answers can refer."""

    def __init__(self, transport: Transport, on_frame: FrameHandler, on_failure: FailureHandler) -> None:
        self.connections: dict[str, RequestConnection] = {}
        self.versions: dict[bytes, Version] = {}  # By request id.
        self._transport = transport
        self._on_frame = on_frame
        self._on_failure = on_failure
        self._failed_endpoints: set[str] = set()

    def open_connection(self, endpoint: str) -> RequestConnection:
        if (connection := self.connections.get(endpoint)) is None:
            connection = RequestConnection(self._transport, endpoint, self._on_frame, self._handle_failure)
            self.connections[endpoint] = connection
        return connection

    def iterate_responsive_endpoints(self, excluded: Container[str] = ()) -> Iterator[str]:
        """Includes those that were never tried. It reconnects to failed ones, so that no request has to wait there."""
        for endpoint in self._transport.ranking.endpoints:
            if endpoint in excluded:
                continue
            if endpoint in self._failed_endpoints and not self.open_connection(endpoint).is_open:
                continue
            if endpoint not in self.connections or not self.connections[endpoint].is_unresponsive(1):
                yield endpoint

    def choose_best_endpoint(self) -> str:
        return next(self.iterate_responsive_endpoints(), self._transport.ranking.endpoints[0])

    def send_version(self, endpoint: str, version: Version) -> None:
        self.versions[version.request_id] = version
        self.open_connection(endpoint).send_version(version)

    def watch_version(self, endpoint: str, version: Version) -> None:
        self.versions[version.request_id] = version
        self.open_connection(endpoint).watch_version(version)

    def withdraw_version(self, version: Version) -> None:
        for endpoint in version.endpoints:
            if (connection := self.connections.get(endpoint)) is not None:
                connection.withdraw_version(version)

    def remove_version(self, version: Version) -> None:
        if self.versions.get(version.request_id) is version:  # A resubmission can have replaced it.
            self.withdraw_version(version)
            del self.versions[version.request_id]

    async def close(self) -> None:
        tasks = [connection.task for connection in self.connections.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _handle_failure(self, endpoint: str, error: Exception) -> None:
        del self.connections[endpoint]
        self._failed_endpoints.add(endpoint)
        self._on_failure(endpoint, error)
