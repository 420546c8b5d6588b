"""A local order book that follows the book stream."""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

from furrow import frames
from furrow.actions import Side
from furrow.audit import AuditedSubscription
from furrow.errors import ProtocolError
from furrow.monitor import MAX_LAG_S
from furrow.queries import BOOK_CODEC, BookSnapshot
from furrow.stream_connection import FINALITY_INTERVAL_MS
from furrow.stream_reader import compute_age_s
from furrow.subscription import StreamContext
from furrow.transport import HistoryUnavailableError, StaleAnswerError

MAX_BOOK_LEVELS = 1 << 18
# An audit compares this many of the best levels of each side.
AUDIT_DEPTH = 100
# An audit that needs more frames than this ends without a result.
MAX_AUDITED_BYTES = 4 << 20
# An endpoint's snapshot is not compared if it needs more changes than this to reach the height of a frame.
MAX_REPLAYED_CHANGES = 1 << 16
_SIDES: tuple[Side, ...] = ("buy", "sell")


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


def _is_side_consistent(
    side: Side,
    book: Book,
    book_frames: list[frames.StreamFrame],
    snapshot: BookSnapshot,
    snapshot_changes: list[frames.BookChange],
) -> bool:
    """Compares `book` after `book_frames` with `snapshot` after `snapshot_changes`, at the prices that it covers."""
    quantities, levels = (book.bids, snapshot.bids) if side == "buy" else (book.asks, snapshot.asks)
    prices = range(1 << 32)
    if len(levels) >= AUDIT_DEPTH:
        prices = prices[levels[-1].price :] if side == "buy" else prices[: levels[-1].price + 1]
    differences = Counter({price: quantities[price] for price in filter(prices.__contains__, quantities)})
    differences.subtract({level.price: level.quantity for level in levels})
    for sign, changes in [(-1, snapshot_changes), *((1, frame.book_changes) for frame in book_frames)]:
        for change in changes:
            if change.side == side and change.price in prices:
                differences[change.price] += sign * change.quantity_change
    return not any(differences.values())


class BookSubscription(AuditedSubscription[Book]):
    """A book has no proof, so each validator supplies its own snapshot. Only the latest unread book is kept."""

    def __init__(self, context: StreamContext, market: int) -> None:
        super().__init__(context)
        self._stream = frames.BookStream(market)
        self._book: Book | None = None
        # After a failover, a book must pass this height, unless no endpoint has proven it by `_catch_up_deadline`.
        self._published_height = -1
        self._catch_up_deadline = 0.0
        self._is_waiting_for_audit = False  # Of the channel's snapshot.
        # The book at the start of the current audit, and the frames since then.
        self._audited_book: Book | None = None
        self._audited_frames: list[frames.StreamFrame] = []
        self._audited_bytes = 0
        self._has_new_frame = asyncio.Event()

    async def make_subscribe_frame(self) -> frames.SubscribeFrame:
        return frames.SubscribeFrame(self._stream, None, send_pending_results=False, send_proofs=False)

    def handle_disconnect(self) -> None:
        self._book = None

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if isinstance(frame, frames.StreamFrame) and self._book is not None:
            book = self._advance_book(self._book, frame)
            self._record_audited_frame(frame, size_bytes)
        elif isinstance(frame, frames.SubscribedFrame) and frame.book is not None:
            book = self._convert_snapshot(frame.book, frame.from_height - 1)
            self._catch_up_deadline = time.monotonic() + MAX_LAG_S
            self._is_waiting_for_audit = self.request_audit()
        else:
            raise ProtocolError(f"unexpected {type(frame).__name__} in a book stream")
        if book.best_bid is not None and book.best_ask is not None and book.best_bid >= book.best_ask:
            raise ProtocolError(f"the book is crossed at height {book.height}: {book.best_bid} >= {book.best_ask}")
        if len(book.bids) + len(book.asks) > MAX_BOOK_LEVELS:
            raise ProtocolError(f"the book has more than {MAX_BOOK_LEVELS} levels")
        self._book = book
        if not self._is_waiting_for_audit:
            self._publish_book(book)

    def begin_audit(self) -> bool:
        if self._book is not None:
            self._audited_book = Book(self._book.height, self._book.bids.copy(), self._book.asks.copy())
        return self._book is not None

    async def compare_endpoint(self, endpoint: str) -> bool:
        book, later_frames = self._audited_book, self._audited_frames
        assert book is not None
        path = f"/v1/markets/{self._stream.market}/book?depth={AUDIT_DEPTH}"
        snapshot = BOOK_CODEC.parse_json(await self.fetch_state(endpoint, path, book.height))
        while True:
            book_frames = [frame for frame in later_frames if frame.height <= snapshot.height]
            if all(_is_side_consistent(side, book, book_frames, snapshot, []) for side in _SIDES):
                return True
            self._is_disputed = True
            if (book_frames[-1].height if book_frames else book.height) == snapshot.height:
                return False
            if len(later_frames) > len(book_frames):
                break
            self._has_new_frame.clear()
            await self._has_new_frame.wait()
        # The next frame can conflate changes before and after `snapshot`, so both advance to its height.
        book_frames.append(later_frames[len(book_frames)])
        changes = await self._fetch_changes(endpoint, snapshot.height + 1, book_frames[-1].height)
        return all(_is_side_consistent(side, book, book_frames, snapshot, changes) for side in _SIDES)

    async def _fetch_changes(self, endpoint: str, from_height: int, to_height: int) -> list[frames.BookChange]:
        changes: list[frames.BookChange] = []

        def add_changes(frame: frames.StreamFrame) -> bool:
            if frame.height <= to_height:  # Frames from the history are not conflated.
                changes.extend(frame.book_changes)
            return len(changes) <= MAX_REPLAYED_CHANGES

        with suppress(HistoryUnavailableError):
            if await self.replay_heights(endpoint, self._stream, from_height, to_height, add_changes):
                return changes
        raise StaleAnswerError(f"cannot advance the book of height {from_height - 1} to height {to_height}")

    def release_update(self) -> None:
        if self._is_waiting_for_audit and self._book is not None:
            self._is_waiting_for_audit = False
            self._publish_book(self._book)

    def end_audit(self, is_consistent: bool | None) -> None:
        self._audited_book, self._audited_frames, self._audited_bytes = None, [], 0

    def _record_audited_frame(self, frame: frames.StreamFrame, size_bytes: int) -> None:
        if self._audited_book is not None and self._audited_bytes <= MAX_AUDITED_BYTES:
            self._audited_frames.append(frame)
            self._audited_bytes += size_bytes
            self._has_new_frame.set()

    def _publish_book(self, book: Book) -> None:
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
