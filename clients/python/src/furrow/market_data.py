"""Candles, tickers and the statements of an account. None has a proof: each is one endpoint's word."""

from collections.abc import AsyncGenerator
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar, get_args
from urllib.parse import urlencode

from furrow import frames
from furrow.actions import Side, TimeInForce
from furrow.codec import I32, I64, U16, U32, U64, Codec
from furrow.errors import InvalidInputError, ProtocolError
from furrow.events import CancelReason, MarketStatus, RejectReason, TriggerOrderInfo
from furrow.frames import BookLevel, Candle
from furrow.poll import Answer
from furrow.proof_records import AccountQuery
from furrow.queries import QueryRunner
from furrow.query_results import StateRecord
from furrow.subscription import StreamContext, Subscription
from furrow.transport import StaleAnswerError

CandleInterval = Literal["1m", "3m", "5m", "15m", "30m", "1h", "2h", "4h", "6h", "8h", "12h", "1d"]
MAX_CANDLE_LIMIT = 1000

T = TypeVar("T")


@dataclass(slots=True)
class Candles(StateRecord):
    """Ascending, and only for intervals with trades. Unless `is_complete`, the endpoint lacks earlier ones."""

    height: U64
    is_complete: bool
    candles: list[Candle]
    time_ms: int = field(default=0, init=False, compare=False)  # Of the block, in a stream.


@dataclass(slots=True)
class Ticker:
    market: U16
    symbol: str
    status: MarketStatus
    last_price: U32 | None
    best_bid: BookLevel | None
    best_ask: BookLevel | None
    mark_price: U32
    oracle_price: U32
    open_24h: U32 | None
    high_24h: U32 | None
    low_24h: U32 | None
    volume_24h: U64
    notional_24h: U64
    trade_count_24h: U64
    open_interest: U64
    funding_rate_ppm: I32
    predicted_funding_rate_ppm: I32
    next_funding_time_ms: U64


@dataclass(slots=True)
class Tickers(StateRecord):
    """The trades are those from `start_ms`, which is less than 24 hours ago unless `is_complete`."""

    height: U64
    trade_height: U64
    start_ms: U64
    is_complete: bool
    tickers: list[Ticker]


@dataclass(slots=True)
class LedgerEntry(StateRecord):
    """`amount` is the change of the collateral."""

    height: U64
    time_ms: U64
    sequence: U64
    kind: str
    amount: I64
    market: U16 | None
    trade_id: U64 | None
    counterparty: U32 | None
    deposit_id: U64 | None
    withdrawal_id: U64 | None
    destination: bytes | None


@dataclass(slots=True)
class FundingPayment(StateRecord):
    """`amount` is the change of the equity. It enters the ledger with the position's next fill."""

    height: U64
    time_ms: U64
    market: U16
    position: I64
    rate_ppm: I32
    amount: I64


@dataclass(slots=True)
class OrderRecord(StateRecord):
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    original_quantity: U64 | None
    time_in_force: TimeInForce | None
    is_reduce_only: bool | None
    created_height: U64
    created_time_ms: U64
    previous_order_id: U64 | None
    status: Literal["open", "filled", "cancelled", "replaced"]
    filled_quantity: U64
    resting_quantity: U64
    filled_notional: I64 | None
    average_fill_price: U32 | None
    cancel_reason: CancelReason | None
    next_order_id: U64 | None
    closed_time_ms: U64 | None
    trigger: TriggerOrderInfo | None


@dataclass(slots=True)
class TriggerRecord(StateRecord):
    """How a trigger order ended. One that fired became an order, unless that was rejected."""

    height: U64
    time_ms: U64
    sequence: U64
    order: TriggerOrderInfo
    status: Literal["fired", "rejected", "cancelled"]
    mark_price: U32 | None
    reject_reason: RejectReason | None
    cancel_reason: CancelReason | None  # For one that fired, that of its remainder.
    order_id: U64 | None
    filled_quantity: U64


_CANDLES_CODEC: Codec[Candles] = Codec(Candles)
_TICKERS_CODEC: Codec[Tickers] = Codec(Tickers)
_CURSOR_CODEC: Codec[str | None] = Codec(str | None)
LEDGER_CODEC: Codec[list[LedgerEntry]] = Codec(list[LedgerEntry])
FUNDING_CODEC: Codec[list[FundingPayment]] = Codec(list[FundingPayment])
ORDER_HISTORY_CODEC: Codec[list[OrderRecord]] = Codec(list[OrderRecord])
TRIGGER_HISTORY_CODEC: Codec[list[TriggerRecord]] = Codec(list[TriggerRecord])


def _check_interval(interval: str) -> None:
    if interval not in get_args(CandleInterval):
        raise InvalidInputError(f"interval must be one of {list(get_args(CandleInterval))}, got {interval!r}")


def make_filters(market: int | None, start_ms: int, end_ms: int | None) -> dict[str, object]:
    if any(type(time_ms) is not int or not 0 <= time_ms < 1 << 64 for time_ms in (start_ms, end_ms or 0)):
        raise InvalidInputError(f"start_ms and end_ms must be integers from 0, got {start_ms!r} and {end_ms!r}")
    if end_ms is not None and start_ms > end_ms:
        raise InvalidInputError(f"start_ms {start_ms} is after end_ms {end_ms}")
    return {"market": market, "start_ms": start_ms, "end_ms": end_ms}


def _format_path(queries: QueryRunner, route: str, **parameters: object) -> str:
    parameters |= {"min_height": queries.verifier.highest_height, "allow_stalled": "true"}
    return f"{route}?{urlencode({name: value for name, value in parameters.items() if value is not None})}"


async def fetch_candles(
    queries: QueryRunner, market: int, interval: CandleInterval, filters: dict[str, object], limit: int
) -> Candles:
    _check_interval(interval)
    if type(limit) is not int or not 1 <= limit <= MAX_CANDLE_LIMIT:
        raise InvalidInputError(f"limit must be an integer from 1 to {MAX_CANDLE_LIMIT}, got {limit!r}")
    path = _format_path(queries, f"/v1/markets/{market}/candles", interval=interval, limit=limit, **filters)
    return await queries.fetch_value(path, _CANDLES_CODEC.parse_json, queries.node_wait_s)


async def fetch_tickers(queries: QueryRunner, market: int | None) -> Tickers:
    path = _format_path(queries, "/v1/tickers", market=market)
    return await queries.fetch_value(path, _TICKERS_CODEC.parse_json, queries.node_wait_s)


async def iterate_rows(
    queries: QueryRunner, key: bytes, statement: str, list_name: str, codec: Codec[list[T]], filters: dict[str, object]
) -> AsyncGenerator[T, None]:
    """Yields the elements of the member `list_name` of each page, and none if `key` has no account."""
    route = f"/v1/accounts/{key.hex()}/{statement}"
    cursor: str | None = None

    def parse_page(body: Any) -> tuple[list[T], str | None]:
        next_cursor = _CURSOR_CODEC.parse_json(body.get("next_cursor"))
        if next_cursor is not None and next_cursor == cursor:
            raise ProtocolError(f"next_cursor repeats the cursor {cursor!r:.50}")
        return codec.parse_json(body.get(list_name)), next_cursor

    async def fetch_page(endpoint: str, timeout_s: float) -> Answer[tuple[list[T], str | None]]:
        path = _format_path(queries, route, cursor=cursor, **filters)
        if (body := await queries.transport.fetch_json(endpoint, path, timeout_s)) is not None:
            return Answer(parse_page(body))
        min_height = queries.verifier.highest_height
        state = await queries.fetch_current_state(endpoint, timeout_s, AccountQuery(key, False), min_height, True)
        if state.value.find_account_id(key) is not None:
            raise StaleAnswerError(f"{path} is not_found")
        return state.replace_value(([], None))

    while True:
        rows, cursor = (await queries.poll_endpoints(route, fetch_page, queries.node_wait_s))[0].value
        for row in rows:
            yield row
        if cursor is None:
            return


class CandleSubscription(Subscription[Candles]):
    def __init__(self, context: StreamContext, market: int, interval: CandleInterval) -> None:
        _check_interval(interval)
        super().__init__(context)
        self._stream = frames.CandleStream(market, interval)
        self._height = 0

    async def open_channels(self, _endpoint: str) -> None:
        min_height = max(1, self._verifier.highest_height)
        request = frames.SubscribeFrame(self._stream, min_height, send_pending_results=False, send_proofs=False)
        self.open_channel(request, self._handle_frame)

    def _handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if not isinstance(frame, frames.CandleFrame) or frame.height < self._height:
            return
        # A false height must not hide the frames of the next endpoint.
        self._height = min(frame.height, self._verifier.highest_height)
        update = Candles(frame.height, frame.is_complete, frame.candles)
        update.time_ms = frame.time_ms
        self.record_progress()
        self.add_update(update, size_bytes)
