"""Compares what a stream cannot prove with the state of further endpoints."""

import asyncio
from abc import abstractmethod
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

from furrow import frames
from furrow.errors import ProtocolError
from furrow.poll import INITIAL_RETRY_DELAY_S, Poll
from furrow.query import HEIGHT_CODEC
from furrow.stream_connection import Channel
from furrow.stream_replay import replay_stream
from furrow.subscription import MAX_CONCURRENT_AUDITS, StreamContext, Subscription, run_until_first_exit

# The streams of one client share about this many requests per `audit_interval_s`.
MAX_AUDIT_REQUESTS = 72
MIN_AUDIT_ENDPOINTS = 2
# An update waits this long for its audit, unless an endpoint has contradicted it.
MAX_UPDATE_DELAY_S = 0.5
# An audit ends without a result after this many times `failover_timeout_s`.
AUDIT_TIMEOUT_FACTOR = 2

T = TypeVar("T")


class AuditedSubscription(Subscription[T]):
    """Runs one audit at a time, and leaves an endpoint that f + 1 endpoints contradict."""

    def __init__(self, context: StreamContext) -> None:
        super().__init__(context)
        self._is_audit_due = asyncio.Event()
        self._is_audit_overdue = False
        self._is_disputed = False  # Set by `compare_endpoint` at the first difference.

    @abstractmethod
    def begin_audit(self) -> bool:
        """Fixes the content to compare. Returns False if there is none."""

    @abstractmethod
    async def compare_endpoint(self, endpoint: str) -> bool:
        """Returns whether the state of `endpoint` is consistent with that content."""

    @abstractmethod
    def release_update(self) -> None:
        """Yields the update that waits for this audit, if there is one."""

    @abstractmethod
    def end_audit(self, is_consistent: bool | None) -> None:
        """`is_consistent` is None for an audit without a result."""

    def get_max_update_delay_s(self) -> float:
        return MAX_UPDATE_DELAY_S

    def make_audit_error(self, channel: Channel) -> ProtocolError:
        """Returns the cause that ends `channel` after f + 1 endpoints have contradicted the audited content."""
        return ProtocolError(f"the other endpoints contradict its {channel.request.stream}")

    def request_audit(self) -> bool:
        """Returns whether an audit starts soon enough for an update to wait for it."""
        if self._transport.agreement_count == 1 or self._context.audited_stream_count > MAX_CONCURRENT_AUDITS:
            return False
        self._is_audit_due.set()
        return not self._is_audit_overdue

    async def fetch_state(self, endpoint: str, path: str, min_height: int) -> Any:
        """Waits until `endpoint` answers from `min_height` or above."""
        delay_s = INITIAL_RETRY_DELAY_S
        while True:
            body = await self._transport.fetch_json(endpoint, path)  # A cursor above its height is `not_found`.
            if body and HEIGHT_CODEC.parse_json(body.get("height", body.get("committed_height"))) >= min_height:
                return body
            await asyncio.sleep(delay_s)
            delay_s *= 2

    async def replay_heights(
        self,
        endpoint: str,
        stream: frames.Stream,
        from_height: int,
        to_height: int,
        accept_frame: Callable[[frames.StreamFrame], bool],
    ) -> bool:
        """Returns whether `accept_frame` accepts every frame that covers these heights in the history of `endpoint`."""

        def handle_frame(frame: frames.StreamFrame) -> bool | None:
            if not accept_frame(frame):
                return False
            return True if frame.height >= to_height else None

        if self._transport.get_claimed_height(endpoint) < to_height:
            # A subscription that has caught up can conflate frames, and reports idle heights only every 2 s.
            await self.fetch_state(endpoint, "/v1/status", to_height)
        return await replay_stream(self._transport, endpoint, stream, from_height, handle_frame)

    async def run_subscription(self) -> None:
        if self._transport.agreement_count == 1:
            return await super().run_subscription()
        self._context.audited_stream_count += 1
        try:
            return await run_until_first_exit(super().run_subscription(), self._run_audits())
        finally:
            self._context.audited_stream_count -= 1

    async def _run_audits(self) -> None:
        while True:
            interval_count = max(1, MIN_AUDIT_ENDPOINTS * self._context.audited_stream_count / MAX_AUDIT_REQUESTS)
            with suppress(TimeoutError):
                async with asyncio.timeout(interval_count * self._transport.settings.audit_interval_s):
                    await self._is_audit_due.wait()
            async with self._context.audit_capacity:
                self._is_audit_due.clear()
                if (channel := self._channel) is not None and not channel.end_cause.done() and self.begin_audit():
                    await self._audit_channel(channel)

    async def _audit_channel(self, channel: Channel) -> None:
        self._is_disputed = False
        poll = asyncio.create_task(self._poll_endpoints())
        futures: list[asyncio.Future[Any]] = [poll, channel.end_cause]
        is_consistent = None
        try:
            await asyncio.wait(futures, timeout=self.get_max_update_delay_s(), return_when=asyncio.FIRST_COMPLETED)
            if not self._is_disputed and not channel.end_cause.done():
                self._is_audit_overdue = not poll.done()
                self.release_update()
            timeout_s = AUDIT_TIMEOUT_FACTOR * self._transport.settings.failover_timeout_s
            await asyncio.wait(futures, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if channel.end_cause.done():
                return
            is_consistent = poll.result() if poll.done() else None
            if is_consistent is False:
                channel.end_channel(self.make_audit_error(channel))
            else:
                self.release_update()
        finally:
            self._is_audit_overdue = False
            self.end_audit(is_consistent)
            poll.cancel()
            await asyncio.gather(poll, return_exceptions=True)

    async def _poll_endpoints(self) -> bool | None:
        """Returns None if too few endpoints have answered."""

        async def fetch_verdict(endpoint: str) -> bool | None:
            return await self.compare_endpoint(endpoint) or None  # None always needs f + 1 endpoints.

        endpoint_count = max(MIN_AUDIT_ENDPOINTS, MAX_AUDIT_REQUESTS // self._context.audited_stream_count)
        poll = Poll(self._transport, fetch_verdict, min(endpoint_count, self._transport.agreement_count))
        # A comparison can be overdue because it waits for the stream.
        verdict = await poll.find_agreement(allows_unconfirmed=True, demotes_overdue=False)
        return bool(verdict) if poll.is_confirmed else None
