"""Finds the height at which a stream starts."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from furrow.errors import UnavailableError
from furrow.monitor import ChainMonitor
from furrow.proofs import ProofVerifier
from furrow.queries import QueryRunner
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError, Transport

# A search at one endpoint gets this many times `failover_timeout_s`.
SEARCH_TIMEOUT_FACTOR = 4
# No block has this many pages, so the response is empty.
_UNUSED_PAGE_INDEX = 1 << 30


async def _bisect_heights(low: int, high: int, is_match: Callable[[int], Awaitable[bool]]) -> int:
    """Returns the lowest matching height above `low`. All heights from `high` match."""
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (low, middle) if await is_match(middle) else (middle, high)
    return high


async def find_retained_height(transport: Transport, endpoint: str, min_height: int, max_height: int) -> int:
    """Returns the lowest height whose results `endpoint` claims to have, or `min_height` if it fails."""

    async def is_retained(height: int) -> bool:
        with suppress(HistoryUnavailableError):
            await transport.fetch_json(endpoint, f"/v1/blocks/{height}/results?cursor={_UNUSED_PAGE_INDEX}")
            return True
        return False

    with suppress(*ENDPOINT_ERRORS):
        async with asyncio.timeout(SEARCH_TIMEOUT_FACTOR * transport.settings.failover_timeout_s):
            if min_height < max_height and not await is_retained(min_height):
                return await _bisect_heights(min_height, max_height, is_retained)
    return min_height


class StartTime:
    """The time of its construction, which can be long before the first read of the stream."""

    def __init__(self, transport: Transport, verifier: ProofVerifier, monitor: ChainMonitor) -> None:
        self._transport = transport
        self._verifier = verifier
        self._proven_height = verifier.highest_height
        self._time_ms = time.time_ns() // 1_000_000
        self._monotonic_time = time.monotonic()
        # A block's time is its leader's clock, so the time alone can miss a later block.
        self._max_committed_height = math.inf
        monitor.observe_head(self._record_height)

    def _record_height(self, height: int) -> None:
        self._max_committed_height = min(self._max_committed_height, max(height, self._proven_height))

    async def find_height(self, monitor: ChainMonitor, queries: QueryRunner) -> int:
        """Returns the height of the first block since then, which is at most the chain's next height."""
        while True:
            refresh_time = time.monotonic()
            answer_count = await monitor.refresh_head()
            is_recent = monitor.is_head_recent(time.monotonic() - refresh_time)
            if answer_count >= (1 if is_recent else self._transport.agreement_count):
                break
            self._transport.check_configuration()
            await asyncio.sleep(RETRY_DELAY_S)
        elapsed_ms = 1000 * (time.monotonic() - self._monotonic_time)
        # The nodes' clocks apply if this machine's is ahead, and the proven time applies if either is behind.
        start_time_ms = min(self._time_ms, self._transport.estimate_node_time_ms(self._monotonic_time))
        min_time_ms = max(start_time_ms, self._verifier.highest_time_ms - elapsed_ms)
        high = int(min(self._verifier.highest_height, self._max_committed_height)) + 1
        if self._verifier.highest_time_ms < min_time_ms:
            return high

        async def is_later_height(height: int) -> bool:
            while True:
                with suppress(UnavailableError):
                    return await queries.fetch_block_time_ms(height) >= min_time_ms

        step = 2
        while (low := max(self._proven_height, high - step)) > self._proven_height and await is_later_height(low):
            high, step = low, 2 * step
        return await _bisect_heights(low, high, is_later_height)
