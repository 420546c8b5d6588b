"""Keeps the verified block time recent, because it sets the deadline of each new request."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import cast

from furrow.codec import U64, Codec
from furrow.errors import ClientClosedError
from furrow.frames import ErrorCode
from furrow.proof_records import FINALITY_CODEC
from furrow.proofs import ProofVerifier
from furrow.refusals import OUTAGE_MESSAGE, OUTAGE_REFUSALS, OUTAGE_RETRY_AFTER_MS
from furrow.results import Refused
from furrow.session import Clock, is_block_time_recent
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, Transport

# An idle client verifies a block once per this share of `max_request_lifetime_ms`, so its next request need not wait.
REFRESH_INTERVAL_SHARE = 1 / 12
# After each such time without a recent block, twice as many further endpoints are asked.
HEDGE_DELAY_S = 0.1


@dataclass(slots=True)
class _NodeStatus:
    time_ms: U64
    accepting_orders: bool
    syncing: bool


_STATUS_CODEC: Codec[_NodeStatus] = Codec(_NodeStatus)


class BlockTimeSource:
    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        on_update: Callable[[Refused | None], None],
        on_failure: Callable[[str, Exception], None],
    ) -> None:
        """`on_update` gets the outage that a node's status shows, if the block time is still not recent."""
        # No endpoint proves a recent block, but one that is behind the chain accepts requests.
        self.has_only_lagging_endpoints = False
        self._lagging_endpoints: set[str] = set()
        self._transport = transport
        self._verifier = verifier
        self._on_update = on_update
        self._on_failure = on_failure
        self._max_lifetime_ms = transport.genesis.max_request_lifetime_ms
        self._task: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def read_clock(self) -> Clock:
        return Clock(time.time_ns() // 1_000_000, self._verifier.highest_time_ms)

    def require_recent_time(self) -> None:
        if self._timer is None or not is_block_time_recent(self.read_clock(), self._max_lifetime_ms):
            self._start_refresh()

    async def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._task is not None:
            self._task.cancel()
            await asyncio.gather(self._task, return_exceptions=True)

    def _is_refresh_due(self) -> bool:
        clock, max_age_ms = self.read_clock(), REFRESH_INTERVAL_SHARE * self._max_lifetime_ms / 2
        return clock.local_time_ms - clock.block_time_ms > max_age_ms

    def _start_refresh(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        interval_s = REFRESH_INTERVAL_SHARE * self._max_lifetime_ms / 1000
        self._timer = asyncio.get_running_loop().call_later(interval_s, self._start_refresh)
        if (self._task is None or self._task.done()) and self._is_refresh_due():
            self._task = asyncio.create_task(self._refresh_time())

    async def _refresh_time(self) -> None:
        endpoints, batch_size = list(self._transport.ranking.endpoints), 1
        start_height, has_progress = self._verifier.highest_height, False
        self._lagging_endpoints.clear()
        fetches: set[asyncio.Task[None]] = set()
        try:
            while (endpoints or fetches) and not has_progress:
                fetches.update(asyncio.create_task(self._fetch_finality(url)) for url in endpoints[:batch_size])
                endpoints, batch_size = endpoints[batch_size:], 2 * batch_size
                _, fetches = await asyncio.wait(fetches, timeout=HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED)
                is_recent = is_block_time_recent(self.read_clock(), self._max_lifetime_ms)
                has_progress = is_recent and self._verifier.highest_height > start_height
                has_failed = not (is_recent or endpoints or fetches)
                # Against the report of an outage, the claim of a live chain needs enough endpoints.
                outage = self._find_outage() if has_failed else None
                required_count = self._transport.agreement_count if outage else 1
                self.has_only_lagging_endpoints = has_failed and len(self._lagging_endpoints) >= required_count
                self._on_update(None if self.has_only_lagging_endpoints else outage)
        finally:
            for fetch in fetches:
                fetch.cancel()
            await asyncio.gather(*fetches, return_exceptions=True)
        if not has_progress:
            await asyncio.sleep(RETRY_DELAY_S)

    async def _fetch_finality(self, endpoint: str) -> None:
        with suppress(ClientClosedError):
            try:
                if not is_block_time_recent(self.read_clock(), self._max_lifetime_ms):
                    await self._check_status(endpoint)
                if (body := await self._transport.fetch_json(endpoint, "/v1/finality")) is not None:
                    self._verifier.verify_finality(FINALITY_CODEC.parse_json(body))
            except ENDPOINT_ERRORS as error:
                self._transport.record_failure(endpoint, error)
                self._on_failure(endpoint, error)

    async def _check_status(self, endpoint: str) -> None:
        """The node's clock shows whether this machine's is fast, which also makes each block seem old."""
        status = _STATUS_CODEC.parse_json(await self._transport.fetch_status(endpoint))
        max_time_ms = status.time_ms + 2 * self._transport.genesis.max_clock_skew_ms
        if status.accepting_orders and status.syncing and self.read_clock().local_time_ms <= max_time_ms:
            self._lagging_endpoints.add(endpoint)

    def _find_outage(self) -> Refused | None:
        for endpoint in self._transport.ranking.endpoints:
            if (code := self._transport.get_refusal_code(endpoint)) in OUTAGE_REFUSALS:
                return Refused(endpoint, cast(ErrorCode, code), OUTAGE_MESSAGE, OUTAGE_RETRY_AFTER_MS / 1000)
        return None
