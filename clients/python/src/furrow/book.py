"""A market's order book: its proven best levels, or deeper ones without a proof."""

import itertools
import time
from dataclasses import dataclass, field

from furrow import frames
from furrow.codec import Codec
from furrow.errors import InvalidInputError, ProtocolError
from furrow.monitor import MAX_LAG_S
from furrow.proof_records import BookQuery
from furrow.proven_state import PROVEN_BOOK_DEPTH, ProvenState
from furrow.queries import QueryRunner
from furrow.query_results import BookSnapshot
from furrow.stream_connection import FINALITY_INTERVAL_MS
from furrow.stream_reader import compute_age_s
from furrow.subscription import StreamContext, Subscription

MAX_BOOK_DEPTH = 10_000
MAX_BOOK_LEVELS = 1 << 18
# An unchanged proven book is yielded again after this much block time.
IDLE_UPDATE_INTERVAL_MS = 1000
_SNAPSHOT_CODEC: Codec[BookSnapshot] = Codec(BookSnapshot)


@dataclass(slots=True)
class Book:
    """The committed book at `height`. `bids` and `asks` map a price in ticks to a quantity in lots, from the best."""

    height: int
    bids: dict[int, int]
    asks: dict[int, int]
    time_ms: int = field(default=0, compare=False)
    is_verified: bool = field(default=False, compare=False)
    may_include_cancelled_orders: bool = field(default=False, compare=False)

    @property
    def best_bid(self) -> int | None:
        return next(iter(self.bids), None)

    @property
    def best_ask(self) -> int | None:
        return next(iter(self.asks), None)

    @property
    def age_s(self) -> float:
        return compute_age_s(self.time_ms)


def _convert_levels(levels: list[frames.BookLevel]) -> dict[int, int]:
    return {level.price: level.quantity for level in levels}


class ProvenBookSubscription(Subscription[Book]):
    """Only the latest unread book is kept."""

    def __init__(self, context: StreamContext, market: int, depth: int) -> None:
        super().__init__(context)
        self._market = market
        self._depth = depth
        self._min_height = 0
        self._book = Book(0, {}, {})

    async def prepare_start(self) -> None:
        self._min_height = await self.wait_for_current_height()

    async def open_channels(self, endpoint: str) -> None:
        self.open_state_channel(BookQuery(self._market), self._handle_state)

    def _handle_state(self, state: ProvenState) -> None:
        snapshot, time_ms = state.read_book(self._market), state.read_book_header(self._market).time_ms
        if snapshot.height < self._min_height:
            return
        self._min_height = snapshot.height + 1
        self.record_progress()
        bids, asks = _convert_levels(snapshot.bids[: self._depth]), _convert_levels(snapshot.asks[: self._depth])
        is_changed = (bids, asks) != (self._book.bids, self._book.asks)
        if is_changed or time_ms >= self._book.time_ms + IDLE_UPDATE_INTERVAL_MS:
            flags = snapshot.is_verified, snapshot.may_include_cancelled_orders
            self._book = Book(snapshot.height, bids, asks, time_ms, *flags)
            self._updates.clear()
            self.add_update(self._book, 0)


class _BookSide:
    def __init__(self, levels: list[frames.BookLevel], is_descending: bool) -> None:
        self.quantities = _convert_levels(levels)
        self._is_descending = is_descending
        self._select_best = max if is_descending else min
        self.best_price = self._select_best(self.quantities, default=None)

    def apply_change(self, change: frames.BookChange) -> None:
        quantity = self.quantities.get(change.price, 0) + change.quantity_change
        if quantity < 0:
            raise ProtocolError(f"the {change.side} level {change.price} has quantity {quantity}")
        if quantity == 0:
            self.quantities.pop(change.price, None)
        else:
            self.quantities[change.price] = quantity
            self.best_price = self._select_best(change.price, self.best_price or change.price)

    def finish_changes(self) -> None:
        if self.best_price not in self.quantities:
            self.best_price = self._select_best(self.quantities, default=None)

    def copy_levels(self, depth: int | None) -> dict[int, int]:
        """Keeps the levels sorted, so that the next call sorts in about linear time."""
        self.quantities = dict(sorted(self.quantities.items(), reverse=self._is_descending))
        return dict(itertools.islice(self.quantities.items(), depth))


class UnverifiedBookSubscription(Subscription[Book]):
    """Each validator supplies its own snapshot and changes. The levels are copied only when the book is read."""

    def __init__(self, context: StreamContext, market: int, depth: int | None) -> None:
        super().__init__(context)
        self._request = frames.SubscribeFrame(frames.BookStream(market), None, False, send_proofs=False)
        self._depth = depth
        self._sides: tuple[_BookSide, _BookSide] | None = None
        # After a failover, a book must pass this height, unless no endpoint has proven it by `_catch_up_deadline`.
        self._published_height = -1
        self._catch_up_deadline = 0.0

    async def open_channels(self, endpoint: str) -> None:
        self.open_channel(self._request, self._handle_frame)

    async def read_update(self) -> Book:
        book = await super().read_update()
        assert self._sides is not None
        book.bids, book.asks = (side.copy_levels(self._depth) for side in self._sides)
        return book

    def _handle_frame(self, frame: frames.ServerFrame, _size_bytes: int) -> None:
        self._updates.clear()
        if isinstance(frame, frames.SubscribedFrame) and frame.book is not None:
            self._sides = (
                _BookSide(frame.book.bids, is_descending=True),
                _BookSide(frame.book.asks, is_descending=False),
            )
            self._catch_up_deadline = time.monotonic() + MAX_LAG_S
            height, time_ms = frame.from_height - 1, self._verifier.find_time_ms(frame.from_height - 1)
        elif isinstance(frame, frames.StreamFrame) and self._sides is not None:
            for change in frame.book_changes:
                self._sides[change.side == "sell"].apply_change(change)
            height = frame.height
            time_ms = min(frame.time_ms, self._verifier.find_time_ms(height) + FINALITY_INTERVAL_MS)
            self.record_progress()
        else:
            raise ProtocolError(f"unexpected {type(frame).__name__} in a book stream")
        _check_sides(height, *self._sides)
        if self._can_publish(height):
            self._published_height = height
            self.add_update(Book(height, {}, {}, time_ms, may_include_cancelled_orders=True), 0)

    def _can_publish(self, height: int) -> bool:
        if height > self._published_height:
            return True
        is_unproven = self._published_height > self._verifier.highest_height
        return is_unproven and not self._context.monitor.is_late(height) and time.monotonic() >= self._catch_up_deadline


def _check_sides(height: int, bids: _BookSide, asks: _BookSide) -> None:
    bids.finish_changes()
    asks.finish_changes()
    if bids.best_price is not None and asks.best_price is not None and bids.best_price >= asks.best_price:
        raise ProtocolError(f"the book is crossed at height {height}: {bids.best_price} >= {asks.best_price}")
    if len(bids.quantities) + len(asks.quantities) > MAX_BOOK_LEVELS:
        raise ProtocolError(f"the book has more than {MAX_BOOK_LEVELS} levels")


def _check_depth(depth: int) -> None:
    if type(depth) is not int or not 1 <= depth <= MAX_BOOK_DEPTH:
        raise InvalidInputError(f"depth must be from 1 to {MAX_BOOK_DEPTH}, got {depth!r}")


def make_book_subscription(context: StreamContext, market: int, depth: int | None) -> Subscription[Book]:
    if depth is not None:
        _check_depth(depth)
        if depth <= PROVEN_BOOK_DEPTH:
            return ProvenBookSubscription(context, market, depth)
    return UnverifiedBookSubscription(context, market, depth)


async def fetch_book(queries: QueryRunner, market: int, depth: int) -> BookSnapshot:
    _check_depth(depth)
    book = await queries.fetch_state(BookQuery(market), lambda state: state.read_book(market))
    if depth <= PROVEN_BOOK_DEPTH or max(len(book.bids), len(book.asks)) < PROVEN_BOOK_DEPTH:
        del book.bids[depth:], book.asks[depth:]
        return book
    path = f"/v1/markets/{market}/book?depth={depth}&min_height={book.height}&allow_stalled=true"
    book = await queries.fetch_value(path, _SNAPSHOT_CODEC.parse_json, queries.node_wait_s)
    book.may_include_cancelled_orders = True
    return book
