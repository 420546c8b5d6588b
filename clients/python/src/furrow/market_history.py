"""A market's proven trades, mark prices and funding, from the latest block backwards."""

from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from furrow.errors import ProofError
from furrow.events import Fill, FundingApplied, MarkPriceUpdated
from furrow.proofs import ProofVerifier
from furrow.queries import HISTORY_PAGE_CODEC, QueryRunner

# Each block costs a certificate's signature checks, and most callers want only the latest few.
EVENTS_PER_PAGE = 20

E = TypeVar("E", Fill, MarkPriceUpdated, FundingApplied)

_ROUTES = {Fill: "trades", MarkPriceUpdated: "mark-prices", FundingApplied: "funding"}


@dataclass(slots=True)
class BlockEvents(Generic[E]):
    height: int
    time_ms: int
    events: list[E]


async def iterate_market_history(
    queries: QueryRunner, verifier: ProofVerifier, market: int, event_type: type[E]
) -> AsyncGenerator[BlockEvents[E], None]:
    max_height: int | None = None

    def verify_page(body: Any) -> tuple[list[BlockEvents[E]], int]:
        """Returns the blocks and the height at which to continue, or 0."""
        page, blocks, next_height = HISTORY_PAGE_CODEC.parse_json(body), [], max_height
        for block in page.blocks:
            header, proven_events = verifier.verify_events(block.proof)
            events = [event for event in proven_events if isinstance(event, event_type) and event.market == market]
            if not events or (next_height is not None and header.height > next_height):
                raise ProofError(f"expected events up to height {next_height}, got {len(events)} at {header.height}")
            blocks.append(BlockEvents(header.height, header.time_ms, events))
            next_height = header.height - 1
        if page.next_cursor is None:
            return blocks, 0
        if not blocks and max_height is not None and page.next_cursor >= max_height:
            raise ProofError(f"expected a next_cursor below {max_height}, got {page.next_cursor}")
        return blocks, blocks[-1].height - 1 if blocks else page.next_cursor

    while max_height != 0:
        cursor = "" if max_height is None else f"&cursor={max_height}"
        path = f"/v1/markets/{market}/{_ROUTES[event_type]}?proofs=true&limit={EVENTS_PER_PAGE}{cursor}"
        blocks, max_height = await queries.fetch_value(path, verify_page)
        for block in blocks:
            yield block
