"""The trade and price streams of one market, in which no sequence number shows an omission."""

from collections.abc import Iterable
from dataclasses import replace

from furrow import frames
from furrow.audit import AuditedSubscription
from furrow.errors import StreamError
from furrow.events import Event
from furrow.market_history import SUMMARY_CODEC
from furrow.queries import PAGE_LIMIT
from furrow.stream_reader import compute_age_s
from furrow.streams import (
    CommittedEvents,
    Cursor,
    MarketSubscription,
    PriceSubscription,
    StreamUpdate,
    TradeSubscription,
)
from furrow.subscription import ResubscribeError, StreamContext
from furrow.transport import HistoryUnavailableError

# No update waits for its audit beyond this `age_s` of the stream, because an age of 3 s indicates a failure.
MAX_WAITING_AGE_S = 2.75


class _AuditedMarketSubscription(MarketSubscription, AuditedSubscription[StreamUpdate]):
    """An audit compares the heights of the blocks with events, for at most the latest PAGE_LIMIT events."""

    history_routes: tuple[str, ...]

    def __init__(self, context: StreamContext, market: int, cursor: Cursor | None, include_pending: bool) -> None:
        super().__init__(context, market, cursor, include_pending)
        self._start_sequence = self._cursor.last_sequence
        self._unaudited_height = 0  # The lowest one, or 0 before the first frame.
        self._event_counts: dict[int, int] = {}  # By unaudited height.
        self._yielded_height = self._yielded_time_ms = 0
        self._audit_height = 0
        # Updates without events, which wait for the next audit and for the current one.
        self._waiting_update: CommittedEvents | None = None
        self._audited_update: CommittedEvents | None = None
        self._update_size_bytes = 0

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        if isinstance(frame, frames.StreamFrame):
            self._unaudited_height = self._unaudited_height or frame.from_height
        super().handle_frame(frame, size_bytes)

    def handle_disconnect(self) -> None:
        self._waiting_update = None
        super().handle_disconnect()

    def handle_omission(self, height: int) -> None:
        """A later event than those of `height` has already been yielded."""

    def select_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        selected = self.select_market_events(height, events)
        if selected and height >= self._unaudited_height and height not in self._event_counts:
            if self._start_sequence < selected[-1][0] <= self._cursor.last_sequence:
                self.handle_omission(height)
            self._event_counts[height] = len(selected)
            if len(self._event_counts) > PAGE_LIMIT:
                self._discard_heights(next(iter(self._event_counts)))
        return selected

    def add_update(self, update: StreamUpdate, size_bytes: int) -> None:
        if not isinstance(update, CommittedEvents):
            super().add_update(update, size_bytes)
        elif update.events or not self.request_audit():
            self._yield_update(update, size_bytes)
        else:
            self._waiting_update, self._update_size_bytes = update, size_bytes

    def get_max_update_delay_s(self) -> float:
        delay_s = super().get_max_update_delay_s()
        if self._yielded_time_ms == 0:
            return delay_s
        return min(delay_s, max(0.0, MAX_WAITING_AGE_S - compute_age_s(self._yielded_time_ms)))

    def begin_audit(self) -> bool:
        self._audit_height = self._cursor.next_height - 1
        self._audited_update, self._waiting_update = self._waiting_update, None
        return 0 < self._unaudited_height <= self._audit_height

    async def compare_endpoint(self, endpoint: str) -> bool:
        for route in self.history_routes:
            if not await self._compare_history(endpoint, route):
                return False
        return True

    async def _compare_history(self, endpoint: str, route: str) -> bool:
        limit = min(PAGE_LIMIT, 1 + sum(self._event_counts.values()))
        path = f"/v1/markets/{self._market}/{route}?events=false&limit={limit}&cursor={self._audit_height}"
        try:
            page = SUMMARY_CODEC.parse_json(await self.fetch_state(endpoint, path, self._audit_height))
        except HistoryUnavailableError:
            return True
        heights = {block.height for block in page.blocks if block.height >= self._unaudited_height}
        is_consistent = heights <= self._event_counts.keys()
        self._is_disputed |= not is_consistent
        return is_consistent

    def release_update(self) -> None:
        if self._is_audit_overdue and self._waiting_update is not None:
            self._audited_update, self._waiting_update = self._waiting_update, None
        if self._audited_update is not None:
            self._yield_update(self._audited_update, self._update_size_bytes)

    def end_audit(self, is_consistent: bool | None) -> None:
        if is_consistent:
            self._discard_heights(self._audit_height)
        elif is_consistent is not None:
            self._cursor = replace(self._cursor, next_height=self._unaudited_height)

    def _discard_heights(self, max_height: int) -> None:
        self._unaudited_height = max(self._unaudited_height, max_height + 1)
        while self._event_counts and (height := next(iter(self._event_counts))) <= max_height:
            del self._event_counts[height]

    def _yield_update(self, update: CommittedEvents, size_bytes: int) -> None:
        if update.events or update.height > self._yielded_height:
            self._yielded_height, self._yielded_time_ms = update.height, update.time_ms
            super().add_update(update, size_bytes)


class MarketTradeSubscription(_AuditedMarketSubscription, TradeSubscription):
    history_routes = ("trades",)

    def handle_omission(self, height: int) -> None:
        self.end_subscription(StreamError(f"an endpoint omitted the fills of height {height} from the stream"))
        raise ResubscribeError


class MarketPriceSubscription(_AuditedMarketSubscription, PriceSubscription):
    """An omission before a yielded event ends no stream, because later prices supersede it."""

    history_routes = ("mark-prices", "funding")
