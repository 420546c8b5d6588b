"""The proven fills of an account, and the trades, mark prices and funding of a market, from the latest backwards."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Generic, TypeVar

from furrow.codec import U64, Codec
from furrow.errors import ProofError, UnavailableError
from furrow.events import Fill, FundingApplied, MarketStreamKind, MarkPriceUpdated
from furrow.market_events import select_market_events
from furrow.poll import Answer
from furrow.proof_records import AccountQuery, EventProof, MarketQuery
from furrow.proofs import ProofVerifier
from furrow.proven_state import ProvenState
from furrow.queries import QueryRunner
from furrow.query_results import BlockEvents, BlockFills, E
from furrow.sequences import get_sequence
from furrow.transport import HistoryUnavailableError, Transport

MAX_FILL_LIMIT = 1000
# The limit of a page of fills starts here. It doubles after a page that took less than this time, and else halves.
INITIAL_FILL_LIMIT = 32
TARGET_PAGE_TIME_S = 2.0
# Each block costs a certificate's signature checks, and most callers want only the latest few.
EVENTS_PER_PAGE = 20
_ROUTES = {Fill: "trades", MarkPriceUpdated: "mark-prices", FundingApplied: "funding"}

T = TypeVar("T")


@dataclass(slots=True)
class _HistoryBlock:
    height: U64
    proof: EventProof | None


@dataclass(slots=True)
class _HistoryPage:
    blocks: list[_HistoryBlock]
    next_cursor: U64 | None


@dataclass(slots=True)
class _FillCount:
    height: U64
    fill_count: U64


@dataclass(slots=True)
class _FillCountPage:
    blocks: list[_FillCount]
    next_cursor: U64 | None


_PAGE_CODEC: Codec[_HistoryPage] = Codec(_HistoryPage)
_FILL_COUNT_PAGE_CODEC: Codec[_FillCountPage] = Codec(_FillCountPage)


def _list_proofs(body: Any) -> list[EventProof]:
    proofs = [block.proof for block in _PAGE_CODEC.parse_json(body).blocks if block.proof is not None]
    if not proofs:
        raise ProofError("expected a page with proven blocks, got none")
    return proofs


def _format_parameters(limit: int, max_height: int) -> str:
    return f"events=false&limit={limit}&cursor={max_height}&min_height={max_height}&allow_stalled=true"


async def iterate_fills(queries: QueryRunner, key: bytes) -> AsyncGenerator[BlockFills, None]:
    """The state proves the height of the last fill, and each fill that of the previous block with one.

    Nothing proves an account's number of fills in a block, so f + 1 endpoints confirm it.
    """
    account = await queries.fetch_state(AccountQuery(key, False), lambda state: state.find_account(key))
    if account is None:
        return
    route = f"/v1/accounts/{key.hex()}/fills"
    next_height, limit = account.last_fill_height, INITIAL_FILL_LIMIT
    while next_height != 0:
        fetch_counts = partial(_fetch_fill_counts, queries.transport, route, limit, next_height)
        answers = await queries.poll_endpoints(route, fetch_counts, queries.node_wait_s, expects_claim=True)
        fill_counts = answers[0].value if len(answers) >= queries.transport.confirmation_count else {}
        if not fill_counts and sum(answers[0].value.values()) < limit:
            limit = 1  # The endpoints may have pruned different blocks, and still agree on the next one.
            continue
        path = f"{route}?proofs=true&{_format_parameters(limit, next_height)}"
        deadline = time.monotonic() + TARGET_PAGE_TIME_S
        verify_page = partial(_verify_fills, queries.verifier, account.id, next_height, fill_counts)
        blocks, next_height = await queries.fetch_value(path, verify_page, queries.node_wait_s)
        limit = min(2 * limit, MAX_FILL_LIMIT) if time.monotonic() < deadline else max(1, limit // 2)
        for block in blocks:
            yield block


async def _fetch_fill_counts(
    transport: Transport, route: str, limit: int, next_height: int, endpoint: str, timeout_s: float
) -> Answer[dict[int, int]]:
    """Returns the counts by height, up to a sum of `limit` or a pruned block. Correct nodes' pages can differ."""
    fill_counts: dict[int, int] = {}
    while limit > 0 and next_height != 0:
        path = f"{route}?{_format_parameters(limit, next_height)}"
        try:
            page = _FILL_COUNT_PAGE_CODEC.parse_json(await transport.fetch_json(endpoint, path, timeout_s))
        except HistoryUnavailableError:
            if fill_counts:
                break
            raise
        if (fill_count := sum(block.fill_count for block in page.blocks)) == 0:
            raise ProofError(f"expected fills at height {next_height}, got none")
        fill_counts.update((block.height, block.fill_count) for block in page.blocks)
        limit, next_height = limit - fill_count, page.next_cursor or 0
    return Answer(fill_counts, claim=tuple(fill_counts.items()))


def _verify_fills(
    verifier: ProofVerifier, account_id: int, next_height: int, fill_counts: dict[int, int], body: Any
) -> tuple[list[BlockFills], int]:
    """Returns the blocks from `next_height` backwards, and the height at which to continue, or 0.

    `fill_counts` has the confirmed counts by height, and is empty if there are none.
    """
    blocks = []
    for proof in _list_proofs(body)[: len(fill_counts) or None]:
        header, events = verifier.verify_events(proof)
        fills = [event for event in events if isinstance(event, Fill) and get_sequence(event, account_id)]
        min_count = fill_counts.get(next_height) or 1
        if len(fills) < min_count or header.height != next_height:
            expected = f"at least {min_count} fills at height {next_height}"
            raise ProofError(f"expected {expected}, got {len(fills)} at {header.height}")
        party = fills[0].maker if fills[0].maker.account.id == account_id else fills[0].taker
        next_height = party.previous_fill_height
        blocks.append(block := BlockFills(header.height, header.time_ms, fills))
        block.is_confirmed = len(fills) == fill_counts.get(header.height)
    return blocks, next_height


class MarketHistory(Generic[E]):
    """A block's trades prove the height of the previous ones.

    For the other histories, and for trades under earlier rules, f + 1 endpoints confirm the heights of each page.
    """

    def __init__(self, queries: QueryRunner, market: int, event_type: type[E]) -> None:
        self._queries = queries
        self._market = market
        self._event_type = event_type
        self._kind: MarketStreamKind = "trades" if event_type is Fill else "prices"
        self._upgrade_height = 0
        # Of the claim that no block has been omitted so far.
        self._is_verified = False
        self._is_confirmed = True

    async def iterate_blocks(self) -> AsyncGenerator[BlockEvents[E], None]:
        max_height = await self._queries.fetch_state(MarketQuery(self._market), self._read_last_height)
        while max_height != 0:
            blocks: list[BlockEvents[E]] = []
            try:
                async with asyncio.timeout(self._queries.transport.settings.query_timeout_s):
                    while not blocks and max_height != 0:
                        blocks, max_height = await self._fetch_page(max_height)
            except TimeoutError:
                message = f"no block of market {self._market} at cursor {max_height} within query_timeout_s"
                raise UnavailableError(message) from None
            for block in blocks:
                yield block

    def _read_last_height(self, state: ProvenState) -> int:
        self._upgrade_height, self._is_verified = state.globals.upgrade_height, state.is_verified
        return state.read_last_event_height(self._kind, self._market)

    async def _fetch_page(self, max_height: int) -> tuple[list[BlockEvents[E]], int]:
        """Returns blocks up to `max_height`, and the height at which to continue, or 0."""
        route = f"/v1/markets/{self._market}/{_ROUTES[self._event_type]}"
        path = f"{route}?{_format_parameters(EVENTS_PER_PAGE, max_height)}"
        if self._kind == "trades" and max_height > self._upgrade_height:
            return await self._fetch_proofs(path, partial(self._verify_chain, max_height))
        fetch_heights = partial(self._fetch_heights, path, max_height)
        answers = await self._queries.poll_endpoints(path, fetch_heights, self._queries.node_wait_s, expects_claim=True)
        self._is_confirmed &= len(answers) >= self._queries.transport.confirmation_count
        *heights, next_height = answers[0].value
        if not heights:
            return [], next_height
        blocks = await self._fetch_proofs(path, partial(self._verify_heights, heights))
        for block in blocks:
            block.is_confirmed = self._is_confirmed
        return blocks, answers[0].value[len(blocks)]

    async def _fetch_proofs(self, path: str, verify_page: Callable[[Any], T]) -> T:
        return await self._queries.fetch_value(f"{path}&proofs=true", verify_page, self._queries.node_wait_s)

    async def _fetch_heights(self, path: str, max_height: int, endpoint: str, timeout_s: float) -> Answer[list[int]]:
        """Returns the heights of a page's blocks, followed by its next cursor or 0."""
        page = _PAGE_CODEC.parse_json(await self._queries.transport.fetch_json(endpoint, path, timeout_s))
        heights = [*(block.height for block in page.blocks), page.next_cursor or 0]
        if heights != sorted(set(heights), reverse=True) or heights[0] > max_height or heights[-1] >= max_height:
            raise ProofError(f"expected descending heights up to {max_height}, got {heights!s:.200}")
        return Answer(heights, claim=tuple(heights))

    def _verify_chain(self, next_height: int, body: Any) -> tuple[list[BlockEvents[E]], int]:
        blocks = []
        for proof in _list_proofs(body):
            block, next_height = self._verify_block(next_height, proof)
            block.is_verified, block.is_confirmed = self._is_verified, True
            blocks.append(block)
            if next_height <= self._upgrade_height:
                break
        return blocks, next_height

    def _verify_heights(self, heights: list[int], body: Any) -> list[BlockEvents[E]]:
        """A page with proofs can end sooner."""
        return [self._verify_block(*entry)[0] for entry in zip(heights, _list_proofs(body), strict=False)]

    def _verify_block(self, height: int, proof: EventProof) -> tuple[BlockEvents[E], int]:
        """Also returns the height of the stream's previous block."""
        header, proven_events = self._queries.verifier.verify_events(proof)
        is_counted = header.height > self._upgrade_height
        selected, previous_height = select_market_events(self._kind, self._market, proven_events, is_counted)
        events: list[E] = [event for event in selected if isinstance(event, self._event_type)]
        if not events or header.height != height:
            raise ProofError(f"expected events at height {height}, got {len(events)} at {header.height}")
        return BlockEvents(height, header.time_ms, events), previous_height
