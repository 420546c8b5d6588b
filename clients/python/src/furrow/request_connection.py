"""The connection that carries requests and their results."""

import asyncio
import itertools
from collections.abc import Callable
from typing import cast

from furrow import frames
from furrow.actions import contains_order
from furrow.connection import Connection
from furrow.errors import ProtocolError
from furrow.submission import OUTAGE_REFUSALS, Submission
from furrow.transport import ENDPOINT_ERRORS, Transport

# With requests of at most 16 KiB, a frame stays below the validator's limit of 1 MiB.
MAX_REQUESTS_PER_FRAME = 60
# A request is accepted, pending and retracted in a few forks, and then decided. More frames than this are a flood.
MAX_FRAMES_PER_REQUEST = 64
# While requests wait, a connection is pinged after this much silence.
PING_DELAY_S = 0.05
# TCP, TLS, the status query and the WebSocket handshake.
CONNECT_ROUND_TRIP_COUNT = 4
# What a node without a quorum answers to a submission. Its status has no retry time.
OUTAGE_RETRY_AFTER_MS = 500


def _take_batch(submissions: dict[bytes, Submission]) -> list[Submission]:
    return [submissions.pop(request_id) for request_id in list(itertools.islice(submissions, MAX_REQUESTS_PER_FRAME))]


class RequestConnection(Connection):
    """Its queues hold only undecided requests, so `max_in_flight_requests` bounds them."""

    def __init__(
        self,
        transport: Transport,
        endpoint: str,
        on_frame: Callable[[str, frames.ServerFrame], None],
        on_failure: Callable[[str, Exception], None],
    ) -> None:
        super().__init__(transport, endpoint)
        self._on_frame = on_frame
        self._on_failure = on_failure
        self._unsent_requests: dict[bytes, Submission] = {}
        self._unsent_watches: dict[bytes, Submission] = {}
        self._frame_budget = MAX_FRAMES_PER_REQUEST
        self._silence_s = 0.0
        self._previous_received_count = 0
        self._has_outage_refusal = False  # Since the last status query of `prepare_output`.

    def send_request(self, submission: Submission) -> None:
        self._unsent_requests[submission.request.request_id] = submission
        self._expect_answers()

    def watch_request(self, submission: Submission) -> None:
        self._unsent_watches[submission.request.request_id] = submission
        self._expect_answers()

    def _expect_answers(self) -> None:
        max_budget = MAX_FRAMES_PER_REQUEST * self._transport.settings.max_in_flight_requests
        self._frame_budget = min(self._frame_budget, max_budget) + MAX_FRAMES_PER_REQUEST
        self.wake_writer()

    def withdraw_request(self, request_id: bytes) -> None:
        self._unsent_requests.pop(request_id, None)
        self._unsent_watches.pop(request_id, None)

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
                    del self._unsent_requests[request_id]
                message = "the node's status has this refusal, so the request was not sent to it"
                frame = frames.RefusedFrame(request_ids, cast(frames.ErrorCode, code), OUTAGE_RETRY_AFTER_MS, message)
                self._on_frame(self.endpoint, frame)

    def _is_outage_likely(self) -> bool:
        return self._has_outage_refusal or self._transport.get_refusal_code(self.endpoint) in OUTAGE_REFUSALS

    def _list_refusable_ids(self) -> list[bytes]:
        entries = self._unsent_requests.items()
        return [request_id for request_id, entry in entries if not entry.may_be_held and contains_order(entry.actions)]

    def take_frame(self) -> frames.ClientFrame | None:
        if batch := _take_batch(self._unsent_requests):
            for submission in batch:
                submission.unrefused_sends.append(self.endpoint)
                submission.was_sent = True
            has_callbacks = any(submission.callbacks for submission in batch)
            return frames.SubmitFrame([submission.request.encoded for submission in batch], has_callbacks)
        if batch := _take_batch(self._unsent_watches):
            return frames.WatchFrame([submission.request.request_id for submission in batch])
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
