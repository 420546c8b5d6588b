"""Finds the height at which a stream starts."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from furrow.errors import ProofError, UnavailableError
from furrow.monitor import ChainMonitor
from furrow.poll import Answer
from furrow.proof_records import FINALITY_CODEC, HEADER_CODEC, ExecutionHeader
from furrow.proofs import ProofVerifier
from furrow.queries import QueryRunner
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError, Transport

# A search at one endpoint gets this many times `failover_timeout_s`.
SEARCH_TIMEOUT_FACTOR = 4
MAX_QUERIED_BLOCK_TIMES = 256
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


class BlockTimes:
    """Concurrent searches share its queries."""

    def __init__(self, queries: QueryRunner) -> None:
        self._queries = queries
        self._headers: dict[int, ExecutionHeader | None] = {}  # By the queried height.
        self._lock = asyncio.Lock()

    async def fetch_header(self, height: int) -> ExecutionHeader | None:
        """Returns the proven header of the last block up to the committed `height`, or None if it is pruned.

        That a height is pruned or has no block is only the endpoints' claim.
        """
        path = f"/v1/blocks/{height}"

        async def fetch_answer(endpoint: str, timeout_s: float) -> Answer[ExecutionHeader | None]:
            header = None
            with suppress(HistoryUnavailableError):
                if header := await self._fetch_proven_header(endpoint, timeout_s, height):
                    return Answer(header)
                # A view change skipped `height`.
                if body := await self._queries.transport.fetch_json(endpoint, path, timeout_s):
                    block_height = min(height, HEADER_CODEC.parse_json(body.get("header")).height)
                    header = await self._fetch_proven_header(endpoint, timeout_s, block_height)
            return Answer(header, claim=header.height if header else 0)

        async with self._lock:
            if height not in self._headers:
                if len(self._headers) >= MAX_QUERIED_BLOCK_TIMES:
                    self._headers.clear()
                self._headers[height] = (await self._queries.poll_endpoints(path, fetch_answer))[0].value
            return self._headers[height]

    async def _fetch_proven_header(self, endpoint: str, timeout_s: float, height: int) -> ExecutionHeader | None:
        path = f"/v1/blocks/{height}/finality?min_height={height}"
        if (body := await self._queries.transport.fetch_json(endpoint, path, timeout_s)) is None:
            return None
        header = self._queries.verifier.verify_finality(FINALITY_CODEC.parse_json(body))
        if header.height != height:
            raise ProofError(f"expected a proof of height {height}, got one of {header.height}")
        return header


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
        # Set by `find_height`: the block time of the start, and its height by the endpoints' claims.
        self._min_time_ms = 0.0
        self._claimed_height = 0
        monitor.observe_head(self._record_height)

    def is_after_block(self, header: ExecutionHeader) -> bool:
        return header.height < self._claimed_height and header.time_ms < self._min_time_ms

    def _record_height(self, height: int) -> None:
        self._max_committed_height = min(self._max_committed_height, max(height, self._proven_height))

    async def find_height(self, monitor: ChainMonitor, block_times: BlockTimes) -> int:
        """Returns a proven lower bound on the height of the first block since then.

        It is at most the chain's next height. After a false claim, `is_after_block` identifies the earlier blocks.
        """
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

        earlier_heights = [self._proven_height]

        async def is_later_height(height: int) -> bool:
            while True:
                with suppress(UnavailableError):
                    header = await block_times.fetch_header(height)
                    if header is not None and header.time_ms < min_time_ms:
                        earlier_heights.append(header.height)
                    return header is not None and header.time_ms >= min_time_ms

        step = 2
        while (low := max(self._proven_height, high - step)) > self._proven_height and await is_later_height(low):
            high, step = low, 2 * step
        self._min_time_ms, self._claimed_height = min_time_ms, await _bisect_heights(low, high, is_later_height)
        return min(self._claimed_height, max(earlier_heights) + 1)
