"""A market's proven trades, mark prices and funding, from the latest block backwards."""

import asyncio
from collections.abc import AsyncGenerator, Iterator
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from furrow.codec import U64, Codec
from furrow.errors import ProofError, UnavailableError
from furrow.events import Fill, FundingApplied, MarkPriceUpdated
from furrow.queries import HISTORY_PAGE_CODEC, StateRecord
from furrow.subscription import StreamContext

# Each block costs a certificate's signature checks, and most callers want only the latest few.
EVENTS_PER_PAGE = 20

E = TypeVar("E", bound=Fill | MarkPriceUpdated | FundingApplied)

_ROUTES = {Fill: "trades", MarkPriceUpdated: "mark-prices", FundingApplied: "funding"}


@dataclass(slots=True)
class BlockEvents(Generic[E]):
    height: int
    time_ms: int
    events: list[E]


@dataclass(slots=True)
class _BlockHeight:
    height: U64


@dataclass(slots=True)
class _PageSummary(StateRecord):
    blocks: list[_BlockHeight]
    next_cursor: U64 | None


SUMMARY_CODEC: Codec[_PageSummary] = Codec(_PageSummary)


async def iterate_market_history(
    context: StreamContext, market: int, event_type: type[E]
) -> AsyncGenerator[BlockEvents[E], None]:
    """No proof shows an omitted block, so f + 1 endpoints confirm the heights of each page."""
    verifier = context.verifier
    max_height: int | None = None
    confirmed_heights: list[int] = []

    def verify_page(body: Any) -> tuple[list[BlockEvents[E]], int]:
        """Returns the blocks and the height at which to continue, or 0."""
        page, blocks, next_height = HISTORY_PAGE_CODEC.parse_json(body), [], max_height
        for block in page.blocks:
            header, proven_events = verifier.verify_events(block.proof)
            candidates: Iterator[E] = (event for event in proven_events if isinstance(event, event_type))
            events = [event for event in candidates if event.market == market]
            if not events or (next_height is not None and header.height > next_height):
                raise ProofError(f"expected events up to height {next_height}, got {len(events)} at {header.height}")
            blocks.append(BlockEvents(header.height, header.time_ms, events))
            next_height = header.height - 1
        if page.next_cursor is None:
            next_height = 0
        elif blocks:
            next_height = blocks[-1].height - 1
        elif (next_height := page.next_cursor) >= (height_limit := max_height or verifier.highest_height):
            raise ProofError(f"expected a next_cursor below {height_limit}, got {page.next_cursor}")
        heights = {block.height for block in blocks}
        if any(height not in heights and (height > next_height or not blocks) for height in confirmed_heights):
            raise ProofError(f"expected blocks at heights {confirmed_heights}, got {sorted(heights, reverse=True)}")
        return blocks, next_height

    async def fetch_page() -> tuple[list[BlockEvents[E]], int]:
        cursor = "" if max_height is None else f"&cursor={max_height}"
        path = f"/v1/markets/{market}/{_ROUTES[event_type]}?events=false&limit={EVENTS_PER_PAGE}{cursor}"
        summary = await context.queries.fetch_record(path, SUMMARY_CODEC.parse_json)
        confirmed_heights[:] = [block.height for block in summary.blocks if summary.is_confirmed]
        if summary.is_confirmed and not confirmed_heights and (summary.next_cursor or 0) < (max_height or 0):
            return [], summary.next_cursor or 0
        blocks, next_height = await context.queries.fetch_value(path + "&proofs=true", verify_page)
        has_older_page = bool(confirmed_heights) and summary.next_cursor is not None
        return blocks, blocks[-1].height - 1 if has_older_page else next_height

    while max_height != 0:
        blocks: list[BlockEvents[E]] = []
        try:
            async with asyncio.timeout(context.transport.settings.query_timeout_s):
                if max_height is None and await context.monitor.refresh_head() >= context.transport.agreement_count:
                    max_height = verifier.highest_height
                while not blocks and max_height != 0:
                    blocks, max_height = await fetch_page()
        except TimeoutError:
            raise UnavailableError(
                f"no block of market {market} at cursor {max_height} within query_timeout_s"
            ) from None
        for block in blocks:
            yield block
