"""Queries of committed state, with failover. Only fills have proofs; the other answers are one validator's claim."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, TypeVar

from furrow.actions import Side
from furrow.codec import I32, I64, U16, U32, U64, Bytes32, Codec
from furrow.errors import ProofError, UnavailableError
from furrow.events import CancelReason, Fill, MarketStatus, get_sequence
from furrow.frames import BookLevel, ErrorCode
from furrow.poll import Poll, StaleAnswerError
from furrow.proofs import EventProof, ProofVerifier
from furrow.transport import MAX_MESSAGE_BYTES, MAX_STATE_RESPONSE_BYTES, Transport, logger

T = TypeVar("T")
PAGE_LIMIT = 1000


@dataclass(slots=True)
class Position:
    market: U16
    size: I64
    entry_notional: I64
    unrealized_profit: I64
    unsettled_funding: I64
    liquidation_price: U32 | None


@dataclass(slots=True)
class Account:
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
class Order:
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

    def __init__(self, orders: Iterable[Order], height: int, max_height: int) -> None:
        super().__init__(orders)
        self.height = height
        self.max_height = max_height


@dataclass(slots=True)
class OrderStatus:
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
class MarketState:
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
class BookSnapshot:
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
class MarketList:
    markets: list[MarketState]


@dataclass(slots=True)
class OrderPage:
    height: U64
    orders: list[Order]
    next_cursor: U64 | None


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
_HEIGHT_CODEC: Codec[int] = Codec(U64)


class QueryRunner:
    """Accepts no answer from below the highest verified height, so a query reflects every earlier result."""

    def __init__(self, transport: Transport, verifier: ProofVerifier) -> None:
        self._transport = transport
        self._verifier = verifier

    async def find_value(self, path: str, parse: Callable[[Any], T], agreement_count: int = 1) -> T | None:
        """Returns the first value that `agreement_count` endpoints give, or None if enough report `not_found`."""
        min_height = self._verifier.highest_height

        async def fetch_answer(endpoint: str) -> T | None:
            body = await self._fetch_current_json(endpoint, path, min_height)
            return None if body is None else parse(body)

        poll = Poll(self._transport, fetch_answer, agreement_count)
        try:
            async with asyncio.timeout(self._transport.settings.query_timeout_s):
                return await poll.find_agreement()
        except TimeoutError:
            message = f"no answer to {path} within query_timeout_s; the last errors were {poll.errors}"
            raise UnavailableError(message) from None

    async def fetch_value(self, path: str, parse: Callable[[Any], T]) -> T:
        value = await self.find_value(path, parse)
        if value is None:
            raise UnavailableError(f"the validators report not_found for {path}")
        return value

    async def find_account_id(self, key: bytes) -> int | None:
        """No proof binds a key to its account id, so enough endpoints must agree on it."""
        path = f"/v1/accounts/{key.hex()}"
        return await self.find_value(
            path, lambda body: ACCOUNT_CODEC.parse_json(body).id, self._transport.confirmation_count
        )

    async def find_open_order(self, path: str) -> Order | None:
        def parse_orders(body: Any) -> list[Order]:
            return [ORDER_CODEC.parse_json(body)] if ORDER_STATUS_CODEC.parse_json(body).status == "open" else []

        return next(iter(await self.find_value(path, parse_orders) or []), None)

    async def list_open_orders(self, key: bytes, max_order_count: int) -> OpenOrders:
        orders: list[Order] = []
        heights, cursor, min_height = [], 0, self._verifier.highest_height
        # Orders that are placed meanwhile can add pages, but a faulty validator must not add them without a limit.
        max_page_count = 2 * (max_order_count // PAGE_LIMIT + 1)
        for _ in range(max_page_count):
            path = f"/v1/accounts/{key.hex()}/orders?limit={PAGE_LIMIT}&cursor={cursor}"
            page = await self.find_value(path, ORDER_PAGE_CODEC.parse_json)
            if page is None:
                logger.warning("key %s has no account; a trade key is used as key.as_trade_key(owner)", key.hex())
                return OpenOrders([], min_height, min_height)
            orders += page.orders
            heights.append(page.height)
            if page.next_cursor is None:
                return OpenOrders(orders, min(heights), max(heights))
            cursor = page.next_cursor
        raise UnavailableError(f"the open orders exceed {max_page_count} pages")

    async def iterate_fills(self, key: bytes) -> AsyncGenerator[BlockFills, None]:
        account_id = await self.find_account_id(key)
        next_height: int | None = None
        while account_id is not None and next_height != 0:
            cursor = "" if next_height is None else f"&cursor={next_height}"
            path = f"/v1/accounts/{key.hex()}/fills?proofs=true&limit={PAGE_LIMIT}{cursor}"
            blocks, next_height = await self.fetch_value(path, partial(self._verify_fills, account_id, next_height))
            for block in blocks:
                yield block

    def _verify_fills(self, account_id: int, next_height: int | None, body: Any) -> tuple[list[BlockFills], int]:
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
        if not blocks and next_height is not None:
            raise ProofError(f"expected fills at height {next_height}, got none")
        return blocks, next_height or 0

    async def _fetch_current_json(self, endpoint: str, path: str, min_height: int) -> Any:
        max_bytes = MAX_MESSAGE_BYTES if "proofs=true" in path else MAX_STATE_RESPONSE_BYTES
        body = await self._transport.fetch_json(endpoint, path, max_bytes)
        if body is None:
            # `not_found` has no height, so the query is repeated after a check of the validator's height.
            await self._check_validator_height(endpoint, min_height)
            body = await self._transport.fetch_json(endpoint, path, max_bytes)
        if body is not None:
            _check_height(body.get("height", body.get("committed_height")), min_height)
        return body

    async def _check_validator_height(self, endpoint: str, min_height: int) -> None:
        status = STATUS_CODEC.parse_json(await self._transport.fetch_status(endpoint))
        _check_height(status.committed_height, min_height)


def _check_height(json_height: object, min_height: int) -> None:
    if _HEIGHT_CODEC.parse_json(json_height) < min_height:
        raise StaleAnswerError(f"the validator is at height {json_height}, below the verified height {min_height}")
