"""Queries of committed state, with failover. Only events have proofs, so f + 1 endpoints confirm the state."""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator, Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, TypeVar

from furrow.actions import Side
from furrow.codec import I32, I64, U16, U32, U64, Bytes32, Codec
from furrow.errors import ProofError, UnavailableError
from furrow.events import CancelReason, Fill, MarketStatus, get_sequence
from furrow.frames import BookLevel, ErrorCode
from furrow.proofs import HEADER_CODEC, EventProof, ProofVerifier
from furrow.query import Query
from furrow.transport import Transport

T = TypeVar("T")
PAGE_LIMIT = 1000
# The limit of a page of fills starts here. It doubles after a page that took less than this time, and else halves.
INITIAL_FILL_LIMIT = 32
TARGET_PAGE_TIME_S = 2.0
MAX_QUERIED_BLOCK_TIMES = 256


@dataclass(slots=True)
class StateRecord:
    """`is_confirmed` is False for one endpoint's claim: the state changed too fast, or too few endpoints answered.

    `confirmed_fields` then names the fields whose values are nevertheless confirmed.
    """

    is_confirmed: bool = field(default=True, init=False, compare=False)
    confirmed_fields: tuple[str, ...] = field(default=(), init=False, compare=False, repr=False)


R = TypeVar("R", bound=StateRecord)


@dataclass(slots=True)
class Position:
    market: U16
    size: I64
    entry_notional: I64
    unrealized_profit: I64
    unsettled_funding: I64
    liquidation_price: U32 | None


@dataclass(slots=True)
class Account(StateRecord):
    height: U64
    id: U32
    owner: Bytes32
    collateral: I64
    equity: I64
    initial_margin: I64
    maintenance_margin: I64
    order_margin: I64
    open_order_count: U32
    cancel_all_deadline_ms: U64
    last_sequence: U64
    last_fill_height: U64
    positions: list[Position]
    trade_keys: list[Bytes32]
    remaining_allowance: U32
    allowance_capacity: U32
    allowance_per_minute: U32


@dataclass(slots=True)
class Order(StateRecord):
    account: U32
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64
    resting_quantity: U64
    is_post_only: bool
    is_reduce_only: bool
    good_till_ms: U64


class OpenOrders(list[Order]):
    """Its pages were read at heights from `height` to `max_height`, which are equal for up to 1,000 orders."""

    def __init__(self, orders: Iterable[Order], height: int, max_height: int, is_confirmed: bool = True) -> None:
        super().__init__(orders)
        self.height = height
        self.max_height = max_height
        self.is_confirmed = is_confirmed


@dataclass(slots=True)
class OrderStatus(StateRecord):
    """An open or closed order. The totals of its fills are None if the validator has pruned its placement."""

    height: U64
    status: Literal["open", "filled", "cancelled", "replaced"]
    account: U32
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64 | None
    resting_quantity: U64
    cancel_reason: CancelReason | None
    next_order_id: U64 | None
    closed_height: U64 | None
    closed_time_ms: U64 | None
    filled_notional: I64 | None
    average_fill_price: U32 | None


@dataclass(slots=True)
class MarketState(StateRecord):
    market: U16
    symbol: str
    mark_price: U32
    is_stale: bool
    funding_rate_ppm: I32
    funding_index: I64
    open_interest: U64
    status: MarketStatus
    oracle_price: U32
    predicted_funding_rate_ppm: I32


@dataclass(slots=True)
class BookSnapshot(StateRecord):
    height: U64
    bids: list[BookLevel]
    asks: list[BookLevel]


@dataclass(slots=True)
class ValidatorStatus:
    chain_id: Bytes32
    validator: U16
    committed_height: U64
    committed_time_ms: U64
    state_hash: Bytes32
    accepting_orders: bool
    refusal: ErrorCode | None
    syncing: bool
    leader: U16 | None
    is_follower: bool


@dataclass(slots=True)
class BlockFills:
    height: int
    time_ms: int
    fills: list[Fill]


@dataclass(slots=True)
class MarketList(StateRecord):
    markets: list[MarketState]


@dataclass(slots=True)
class OrderPage(StateRecord):
    height: U64
    orders: list[Order]
    next_cursor: U64 | None


@dataclass(slots=True)
class _FillHeight:
    last_fill_height: U64


@dataclass(slots=True)
class _ProvenBlock:
    proof: EventProof


@dataclass(slots=True)
class HistoryPage:
    blocks: list[_ProvenBlock]
    next_cursor: U64 | None


ACCOUNT_CODEC: Codec[Account] = Codec(Account)
ORDER_CODEC: Codec[Order] = Codec(Order)
ORDER_STATUS_CODEC: Codec[OrderStatus] = Codec(OrderStatus)
MARKET_CODEC: Codec[MarketState] = Codec(MarketState)
ORDER_PAGE_CODEC: Codec[OrderPage] = Codec(OrderPage)
MARKET_LIST_CODEC: Codec[MarketList] = Codec(MarketList)
BOOK_CODEC: Codec[BookSnapshot] = Codec(BookSnapshot)
STATUS_CODEC: Codec[ValidatorStatus] = Codec(ValidatorStatus)
HISTORY_PAGE_CODEC: Codec[HistoryPage] = Codec(HistoryPage)
_FILL_HEIGHT_CODEC: Codec[_FillHeight] = Codec(_FillHeight)


@dataclass(slots=True)
class _BlockTime(StateRecord):
    time_ms: int


class QueryRunner:
    """Accepts no answer from below the highest verified height, so a query reflects every earlier result."""

    def __init__(self, transport: Transport, verifier: ProofVerifier) -> None:
        self._transport = transport
        self._verifier = verifier
        self._block_times_ms: dict[int, int] = {}  # By height.
        self._block_time_lock = asyncio.Lock()

    async def find_value(self, path: str, parse: Callable[[Any], T], **options: bool) -> T | None:
        """Returns a value that f + 1 endpoints give, or None if they report `not_found`. `options` go to Query."""
        return await Query(self._transport, self._verifier, path, parse, **options).find_answer()

    async def find_record(
        self, path: str, parse: Callable[[Any], R | None], elapsed_s: float = 0, **options: bool
    ) -> R | None:
        """Like `find_value`, but returns an unconfirmed record if the endpoints cannot agree."""
        query = Query(self._transport, self._verifier, path, parse, **options)
        record = await query.find_answer(allows_unconfirmed=True, elapsed_s=elapsed_s)
        if record is not None:
            record.is_confirmed, record.confirmed_fields = query.poll.is_confirmed, query.poll.confirmed_fields
            for entry in (*getattr(record, "markets", ()), *getattr(record, "orders", ())):
                entry.is_confirmed = record.is_confirmed
        return record

    async def fetch_record(self, path: str, parse: Callable[[Any], R]) -> R:
        return _require_value(await self.find_record(path, parse), path)

    async def fetch_value(self, path: str, parse: Callable[[Any], T], **options: bool) -> T:
        """Takes one endpoint's answer, which `parse` verifies, or which only describes that endpoint."""
        query = Query(self._transport, self._verifier, path, parse, needs_agreement=False, **options)
        return _require_value(await query.find_answer(), path)

    async def find_account_id(self, key: bytes) -> int | None:
        """No proof binds a key to its account id, so enough endpoints must agree on it."""
        return await self.find_value(
            f"/v1/accounts/{key.hex()}", lambda body: ACCOUNT_CODEC.parse_json(body).id, is_immutable=True
        )

    async def fetch_block_time_ms(self, height: int) -> int:
        """Returns 0 if the committed `height` was skipped or pruned. Concurrent calls share one query."""

        def parse_time(body: Any) -> _BlockTime:
            return _BlockTime(HEADER_CODEC.parse_json(body.get("header")).time_ms)

        async with self._block_time_lock:
            if height not in self._block_times_ms:
                record = await self.find_record(
                    f"/v1/blocks/{height}", parse_time, needs_history=False, is_immutable=True
                )
                if len(self._block_times_ms) >= MAX_QUERIED_BLOCK_TIMES:
                    self._block_times_ms.clear()
                self._block_times_ms[height] = record.time_ms if record else 0
            return self._block_times_ms[height]

    async def find_open_order(self, path: str) -> Order | None:
        """A validator searches its history only for an order that is not open."""

        def parse_order(body: Any) -> Order | None:
            return ORDER_CODEC.parse_json(body) if ORDER_STATUS_CODEC.parse_json(body).status == "open" else None

        return await self.find_record(path, parse_order, needs_history=False)

    async def list_open_orders(self, key: bytes, max_order_count: int) -> OpenOrders:
        orders: list[Order] = []
        heights, cursor, min_height, is_confirmed = [], 0, self._verifier.highest_height, True
        # Orders that are placed meanwhile can add pages, but a faulty validator must not add them without a limit.
        max_page_count = 2 * (max_order_count // PAGE_LIMIT + 1)
        for _ in range(max_page_count):
            path = f"/v1/accounts/{key.hex()}/orders?limit={PAGE_LIMIT}&cursor={cursor}"
            page = await self.find_record(path, ORDER_PAGE_CODEC.parse_json)
            if page is None:
                message = "key %s has no account; a trade key is used as key.as_trade_key(owner)"
                self._transport.log_message(logging.WARNING, message, key.hex())
                return OpenOrders([], min_height, min_height)
            orders += page.orders
            heights.append(page.height)
            is_confirmed = is_confirmed and page.is_confirmed
            if page.next_cursor is None:
                return OpenOrders(orders, min(heights), max(heights), is_confirmed)
            cursor = page.next_cursor
        raise UnavailableError(f"the open orders exceed {max_page_count} pages")

    async def iterate_fills(self, key: bytes) -> AsyncGenerator[BlockFills, None]:
        account_id = await self.find_account_id(key)
        if account_id is None:
            return
        min_height, limit = await self._fetch_min_fill_height(key), INITIAL_FILL_LIMIT
        next_height: int | None = None
        while next_height != 0:
            cursor, start_time = "" if next_height is None else f"&cursor={next_height}", time.monotonic()
            path = f"/v1/accounts/{key.hex()}/fills?proofs=true&events=false&limit={limit}{cursor}"
            verify_fills = partial(self._verify_fills, account_id, next_height or min_height, next_height)
            blocks, next_height = await self.fetch_value(path, verify_fills, is_immutable=bool(cursor))
            is_fast = time.monotonic() < start_time + TARGET_PAGE_TIME_S
            limit = min(2 * limit, PAGE_LIMIT) if is_fast else max(1, limit // 2)
            for block in blocks:
                yield block

    async def _fetch_min_fill_height(self, key: bytes) -> int:
        """Returns a lower bound on `last_fill_height`, which only grows: f + 1 endpoints report at least this value."""
        path = f"/v1/accounts/{key.hex()}"
        query = Query(self._transport, self._verifier, path, _FILL_HEIGHT_CODEC.parse_json)
        answer = _require_value(await query.find_answer(allows_unconfirmed=True), path)
        answers = [answer] if query.poll.is_confirmed else list(query.poll.get_values().values()) or [answer]
        return sorted(entry.last_fill_height for entry in answers)[-self._transport.agreement_count :][0]

    def _verify_fills(
        self, account_id: int, min_height: int, next_height: int | None, body: Any
    ) -> tuple[list[BlockFills], int]:
        """Follows `previous_fill_height` from `next_height`. Returns the blocks and the next height, or 0."""
        blocks = []
        for block in HISTORY_PAGE_CODEC.parse_json(body).blocks:
            header, events = self._verifier.verify_events(block.proof)
            by_sequence = {get_sequence(event, account_id): event for event in events if isinstance(event, Fill)}
            fills = [by_sequence[sequence] for sequence in sorted(filter(None, by_sequence))]
            if not fills or next_height not in (None, header.height):
                raise ProofError(f"expected fills at height {next_height}, got {len(fills)} at {header.height}")
            party = fills[0].maker if fills[0].maker.account.id == account_id else fills[0].taker
            next_height = party.previous_fill_height
            blocks.append(BlockFills(header.height, header.time_ms, fills))
        if (first_height := blocks[0].height if blocks else 0) < min_height:
            raise ProofError(f"expected fills at height {min_height}, got none above {first_height}")
        return blocks, next_height or 0


def _require_value(value: T | None, path: str) -> T:
    if value is None:
        raise UnavailableError(f"the validators report not_found for {path}")
    return value
