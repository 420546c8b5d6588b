"""A local order book that follows the book stream."""

import time
from dataclasses import dataclass, field

from furrow import frames
from furrow.errors import ProtocolError
from furrow.monitor import MAX_LAG_S
from furrow.stream_connection import FINALITY_INTERVAL_MS
from furrow.stream_reader import compute_age_s
from furrow.subscription import StreamContext, Subscription

MAX_BOOK_LEVELS = 1 << 18


@dataclass(slots=True)
class Book:
    """The committed book at `height`. `bids` and `asks` map a price in ticks to a quantity in lots, in any order."""

    height: int
    bids: dict[int, int]
    asks: dict[int, int]
    time_ms: int = field(default=0, compare=False)
    best_bid: int | None = None
    best_ask: int | None = None

    def __post_init__(self) -> None:
        if self.best_bid not in self.bids:
            self.best_bid = max(self.bids, default=None)
        if self.best_ask not in self.asks:
            self.best_ask = min(self.asks, default=None)

    @property
    def age_s(self) -> float:
        return compute_age_s(self.time_ms)


def _apply_changes(book: Book, frame: frames.StreamFrame, is_shared: bool) -> Book:
    """Changes the levels of `book` in place, unless `is_shared`."""
    bids, asks = (book.bids.copy(), book.asks.copy()) if is_shared else (book.bids, book.asks)
    best_bid, best_ask = book.best_bid, book.best_ask
    for change in frame.book_changes:
        price = change.price
        if change.side == "buy":
            levels = bids
            best_bid = price if best_bid is None or price > best_bid else best_bid
        else:
            levels = asks
            best_ask = price if best_ask is None or price < best_ask else best_ask
        quantity = levels.get(price, 0) + change.quantity_change
        if quantity > 0:
            levels[price] = quantity
        elif quantity == 0:
            levels.pop(price, None)
        else:
            raise ProtocolError(f"the {change.side} level {price} has quantity {quantity} at {frame.height}")
    return Book(frame.height, bids, asks, frame.time_ms, best_bid, best_ask)


class BookSubscription(Subscription[Book]):
    """A book has no proof, so each validator supplies its own snapshot. Only the latest unread book is kept."""

    def __init__(self, context: StreamContext, market: int) -> None:
        super().__init__(context)
        self._stream = frames.BookStream(market)
        self._book: Book | None = None
        # After a failover, a book must pass this height, unless no endpoint has proven it by `_catch_up_deadline`.
        self._published_height = -1
        self._catch_up_deadline = 0.0

    async def make_subscribe_frame(self) -> frames.SubscribeFrame:
        return frames.SubscribeFrame(self._stream, None, send_pending_results=False, send_proofs=False)

    def handle_disconnect(self) -> None:
        self._book = None

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if isinstance(frame, frames.StreamFrame) and self._book is not None:
            book = self._advance_book(self._book, frame)
        elif isinstance(frame, frames.SubscribedFrame) and frame.book is not None:
            book = self._convert_snapshot(frame.book, frame.from_height - 1)
            self._catch_up_deadline = time.monotonic() + MAX_LAG_S
        else:
            raise ProtocolError(f"unexpected {type(frame).__name__} in a book stream")
        if book.best_bid is not None and book.best_ask is not None and book.best_bid >= book.best_ask:
            raise ProtocolError(f"the book is crossed at height {book.height}: {book.best_bid} >= {book.best_ask}")
        if len(book.bids) + len(book.asks) > MAX_BOOK_LEVELS:
            raise ProtocolError(f"the book has more than {MAX_BOOK_LEVELS} levels")
        self._book = book
        is_unproven = self._published_height > self._verifier.highest_height and not self._context.monitor.is_late(
            book.height
        )
        if book.height > self._published_height or (is_unproven and time.monotonic() >= self._catch_up_deadline):
            self._published_height = book.height
            self._updates.clear()
            self.add_update(book, 0)

    def _advance_book(self, book: Book, frame: frames.StreamFrame) -> Book:
        is_unread = bool(self._updates) and self._updates[0][0] is book
        if is_unread:
            self._updates.clear()
        book = _apply_changes(book, frame, is_shared=not is_unread)
        book.time_ms = min(book.time_ms, self._verifier.find_time_ms(book.height) + FINALITY_INTERVAL_MS)
        self.record_progress()
        return book

    def _convert_snapshot(self, snapshot: frames.BookInfo, height: int) -> Book:
        bids, asks = ({level.price: level.quantity for level in side} for side in (snapshot.bids, snapshot.asks))
        return Book(height, bids, asks, self._verifier.find_time_ms(height))
