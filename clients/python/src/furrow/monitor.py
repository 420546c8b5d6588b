"""Follows the chain's height through all endpoints, so that none can hide that it is behind."""

import asyncio
import itertools
import random
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from furrow.errors import ClientClosedError
from furrow.proof_records import FINALITY_CODEC
from furrow.proofs import ProofVerifier
from furrow.query_results import STATUS_CODEC
from furrow.transport import ENDPOINT_ERRORS, Transport

PROBE_INTERVAL_S = 0.5
# The first endpoint's round trip is measured once per this many probes.
FIRST_ENDPOINT_PROBE_PERIOD = 2
# The probes stop this long after the last request or stream.
IDLE_TIMEOUT_S = 10.0
# An endpoint whose committed block is within this block time of the proven one needs no further proof, and is current.
HEAD_TOLERANCE_MS = 250
# A block is late if it arrives this long after a higher block was proven.
MAX_LAG_S = 1.0
# A proven block that is older than this, by this machine's clock, may be far below the chain's height.
MAX_HEAD_AGE_S = 3.5
# A connection, the status and a proof.
PROBE_ROUND_TRIP_COUNT = 3
# Calls share a refresh of the head that is in progress and at most this old.
MAX_SHARED_REFRESH_AGE_S = 0.05


def _execute_on_running_loop(call: Callable[[], None]) -> None:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return
    call()


class ChainMonitor:
    """Probes one endpoint per interval, in random order. Only a proof raises the known height."""

    def __init__(self, transport: Transport, verifier: ProofVerifier) -> None:
        self._transport = transport
        self._verifier = verifier
        self._task: asyncio.Task[None] | None = None
        self._probes: dict[str, asyncio.Task[bool]] = {}
        self._last_use_time = self._refresh_time = 0.0
        self._refresh: asyncio.Task[int] | None = None
        self.execute_on_loop: Callable[[Callable[[], None]], None] = _execute_on_running_loop
        self._head_observers: dict[asyncio.Task[None], Callable[[int], None]] = {}
        # The proven height at each of the latest intervals. The oldest entry is at least MAX_LAG_S old.
        self._past_heights = deque([0] * (1 + round(MAX_LAG_S / PROBE_INTERVAL_S)))

    def keep_running(self) -> None:
        self._last_use_time = time.monotonic()
        if self._task is None:
            self._task = asyncio.create_task(self._run_probes())

    def is_late(self, height: int) -> bool:
        return height < self._past_heights[0]

    def is_head_recent(self, wait_s: float = 0) -> bool:
        """`wait_s`, the time that the caller has just waited for silent endpoints, does not count as age."""
        return time.time() - self._verifier.highest_time_ms / 1000 < MAX_HEAD_AGE_S + wait_s

    async def refresh_head(self) -> int:
        """Raises the proven height. Returns how many current endpoints answered, and waits for `agreement_count`."""
        self._transport.check_event_loop()
        now = time.monotonic()
        if self._refresh is None or self._refresh.done() or now > self._refresh_time + MAX_SHARED_REFRESH_AGE_S:
            self._refresh, self._refresh_time = asyncio.create_task(self._count_current_endpoints()), now
        answer_count = await asyncio.shield(self._refresh)
        if self._transport.is_closed:
            raise ClientClosedError
        return answer_count

    async def _count_current_endpoints(self) -> int:
        required_count = self._transport.agreement_count
        endpoints = self._transport.ranking.endpoints[: 2 * required_count]
        probes = {self._start_probe(endpoint, 0): endpoint for endpoint in endpoints}
        answer_count = 0
        while probes and answer_count < required_count:
            finished_probes, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
            if self._transport.is_closed:
                return 0
            for probe in finished_probes:
                answer_count += not self._transport.is_stalled(probes.pop(probe)) and self._has_succeeded(probe)
        if answer_count < required_count and len(endpoints) < len(self._transport.endpoints):
            for endpoint in filter(self._transport.is_stalled, endpoints):
                self._transport.ranking.demote_endpoint(endpoint)
        return answer_count

    def observe_head(self, on_height: Callable[[int], None]) -> None:
        """Reports upper bounds on the committed height at the time of this call, in the background. Thread-safe."""

        async def report_head() -> None:
            with suppress(ClientClosedError):
                if await self.refresh_head() >= self._transport.agreement_count:
                    on_height(self._verifier.highest_height)

        def start_task() -> None:
            task = asyncio.create_task(report_head())
            self._head_observers[task] = on_height
            task.add_done_callback(self._head_observers.pop)

        with suppress(ClientClosedError):
            self.execute_on_loop(start_task)

    def record_new_result(self, height: int) -> None:
        """A request's result can arrive before the answers to an earlier `observe_head`."""
        for on_height in self._head_observers.values():
            on_height(height - 1)

    async def find_responsive_endpoint(self, endpoints: list[str]) -> str | None:
        """Probes f + 1 of `endpoints` at a time, so that the timeouts of paused ones overlap. It prefers the first."""
        batch_size = self._transport.confirmation_count
        for start_index in range(0, len(endpoints), batch_size):
            batch = endpoints[start_index : start_index + batch_size]
            probes = {endpoint: self._start_probe(endpoint, HEAD_TOLERANCE_MS) for endpoint in batch}
            timeout_s = self._transport.get_response_timeout_s(batch[0], PROBE_ROUND_TRIP_COUNT)
            await asyncio.wait([probes[batch[0]]], timeout=timeout_s)
            pending_probes = set(probes.values())
            while pending_probes:
                _, pending_probes = await asyncio.wait(pending_probes, return_when=asyncio.FIRST_COMPLETED)
                for endpoint, probe in probes.items():
                    if self._has_succeeded(probe):
                        return endpoint
        return None

    async def close(self) -> None:
        tasks = [task for task in (self._task, *self._probes.values(), *self._head_observers) if task is not None]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._refresh is not None:
            await self._refresh  # It ends with its probes.

    def _has_succeeded(self, probe: asyncio.Task[bool]) -> bool:
        if self._transport.is_closed:
            raise ClientClosedError
        return probe.done() and probe.result()

    async def _run_probes(self) -> None:
        endpoints = self._transport.endpoints
        for index, endpoint in enumerate(itertools.cycle(random.sample(endpoints, len(endpoints)))):
            if time.monotonic() > self._last_use_time + IDLE_TIMEOUT_S:
                break
            self._past_heights.popleft()
            self._past_heights.append(self._verifier.highest_height)
            self._start_probe(endpoint, HEAD_TOLERANCE_MS)
            if index % FIRST_ENDPOINT_PROBE_PERIOD == 0:
                self._start_probe(self._transport.ranking.choose_endpoint([endpoint]), HEAD_TOLERANCE_MS)
            await asyncio.sleep(PROBE_INTERVAL_S)
        self._task = None

    def _start_probe(self, endpoint: str, tolerance_ms: int) -> asyncio.Task[bool]:
        if endpoint not in self._probes or self._probes[endpoint].done():
            self._probes[endpoint] = asyncio.create_task(self._probe_endpoint(endpoint, tolerance_ms))
        return self._probes[endpoint]

    async def _probe_endpoint(self, endpoint: str, tolerance_ms: int) -> bool:
        with suppress(ClientClosedError):
            try:
                status = STATUS_CODEC.parse_json(await self._transport.fetch_status(endpoint))
                lead_ms = status.committed_time_ms - self._verifier.highest_time_ms
                if lead_ms > tolerance_ms:
                    body = await self._transport.fetch_json(endpoint, f"/v1/blocks/{status.committed_height}/finality")
                    if status.committed_height > self._verifier.highest_height:
                        self._verifier.verify_finality(FINALITY_CODEC.parse_json(body))
                is_proven = status.committed_time_ms <= self._verifier.highest_time_ms + tolerance_ms
                if status.accepting_orders and is_proven and lead_ms >= -HEAD_TOLERANCE_MS:
                    self._transport.ranking.promote_if_faster(endpoint)
                return True
            except ENDPOINT_ERRORS as error:
                self._transport.record_failure(endpoint, error)
        return False
