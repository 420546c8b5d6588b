"""The price streams and the trade stream of one market, in which no sequence number shows an omission."""

from abc import abstractmethod
from array import array
from collections import Counter
from collections.abc import Iterable
from dataclasses import replace

from furrow import frames
from furrow.audit import AuditedSubscription
from furrow.errors import ProtocolError, StreamError
from furrow.events import Event, MarkPriceUpdated
from furrow.market_history import SUMMARY_CODEC
from furrow.queries import PAGE_LIMIT
from furrow.stream_connection import Channel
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
    """An audit compares the number of events at each height, for at most the latest PAGE_LIMIT blocks with events."""

    content_name: str

    def __init__(
        self, context: StreamContext, market: int | None, cursor: Cursor | None, include_pending: bool
    ) -> None:
        super().__init__(context, market, cursor, include_pending)
        self._start_sequence = self._cursor.last_sequence
        self._unaudited_height = 0  # The lowest one, or 0 before the first frame.
        self._event_ids: dict[int, array[int]] = {}  # By unaudited height.
        self._replay_heights: dict[str, int] = {}  # By endpoint, the lowest height that it has not confirmed.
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

    @abstractmethod
    def compute_event_id(self, sequence: int, event: Event) -> int:
        """Returns an unsigned 64-bit value that does not depend on which other events the proof has."""

    def handle_omission(self, height: int, events: list[Event]) -> None:
        """A later event than `events` has already been yielded."""
        message = f"an endpoint omitted the {self.content_name} of height {height} from the stream"
        self.end_subscription(StreamError(f"{message}, first {events[0]}"))
        raise ResubscribeError

    def select_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        selected = self.select_market_events(height, events)
        if selected and height >= self._unaudited_height:
            self._record_events(height, selected)
            if len(self._event_ids) > PAGE_LIMIT:
                self._discard_heights(min(self._event_ids))
        return selected

    def _record_events(self, height: int, selected: list[tuple[int, Event]]) -> None:
        """A proof can lack pages, so a block that is read again can have further events at any position."""
        event_ids = array("Q", (self.compute_event_id(*entry) for entry in selected))
        recorded_ids = self._event_ids.setdefault(height, array("Q"))
        is_extension = event_ids[: len(recorded_ids)] == recorded_ids
        unmatched_counts, late_events = Counter(recorded_ids), []
        for event_id, (sequence, event) in zip(event_ids, selected, strict=True):
            if unmatched_counts.get(event_id):
                unmatched_counts[event_id] -= 1
                continue
            recorded_ids.append(event_id)
            if sequence > self._start_sequence and (sequence <= self._cursor.last_sequence or not is_extension):
                late_events.append(event)
        if late_events:
            self.handle_omission(height, late_events)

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
        if endpoint == self.endpoint and self._channel is not None and self._covers_unaudited_heights(self._channel):
            return True
        try:
            is_consistent = await self.compare_history(endpoint)
        except HistoryUnavailableError:
            return True
        self._is_disputed |= not is_consistent
        return is_consistent

    async def compare_history(self, endpoint: str) -> bool:
        """Reads the same stream from `endpoint`. After an audit without a result, the next one continues the read."""

        def compare_frame(frame: frames.StreamFrame) -> bool:
            is_audited = self._unaudited_height <= frame.height <= self._audit_height
            if is_audited and len(frame.events) > len(self._event_ids.get(frame.height, ())):
                return False
            self._replay_heights[endpoint] = min(frame.height, self._audit_height) + 1
            return True

        from_height = max(self._unaudited_height, self._replay_heights.get(endpoint, 0))
        if from_height > self._audit_height:
            return True
        return await self.replay_heights(endpoint, self._stream, from_height, self._audit_height, compare_frame)

    def make_audit_error(self, channel: Channel) -> ProtocolError:
        """The omission can be that of a previous endpoint, unless `channel` has delivered all audited heights."""
        return super().make_audit_error(channel) if self._covers_unaudited_heights(channel) else ResubscribeError()

    def _covers_unaudited_heights(self, channel: Channel) -> bool:
        return (channel.request.from_height or 0) <= self._unaudited_height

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
        for height in [height for height in self._event_ids if height <= max_height]:
            del self._event_ids[height]

    def _yield_update(self, update: CommittedEvents, size_bytes: int) -> None:
        if update.events or update.height > self._yielded_height:
            self._yielded_height, self._yielded_time_ms = update.height, update.time_ms
            super().add_update(update, size_bytes)


class MarketTradeSubscription(_AuditedMarketSubscription, TradeSubscription):
    content_name = "fills"

    def compute_event_id(self, sequence: int, event: Event) -> int:
        return sequence

    async def compare_history(self, endpoint: str) -> bool:
        """Compares the heights of the latest PAGE_LIMIT fills, and reads fills only if their number is in doubt."""
        limit = 1 + sum(len(ids) for height, ids in self._event_ids.items() if height <= self._audit_height)
        parameters = f"events=false&limit={min(PAGE_LIMIT, limit)}&cursor={self._audit_height}"
        body = await self.fetch_state(endpoint, f"/v1/markets/{self._market}/trades?{parameters}", self._audit_height)
        page = SUMMARY_CODEC.parse_json(body)
        heights = [block.height for block in page.blocks if block.height >= self._unaudited_height]
        if any(height not in self._event_ids for height in heights):
            return False
        # A page that reaches an older block shows that the audited ones have fewer than `limit` fills.
        if not heights or len(heights) < len(page.blocks) or limit > PAGE_LIMIT:
            return True
        return await super().compare_history(endpoint)


class MarketPriceSubscription(_AuditedMarketSubscription, PriceSubscription):
    content_name = "price events"

    def __init__(
        self, context: StreamContext, market: int | None, cursor: Cursor | None, include_pending: bool
    ) -> None:
        super().__init__(context, market, cursor, include_pending)
        self._mark_price_heights: dict[int, int] = {}  # By market, of the last yielded MarkPriceUpdated.

    def compute_event_id(self, sequence: int, event: Event) -> int:
        return abs(hash(repr(event)))

    def add_update(self, update: StreamUpdate, size_bytes: int) -> None:
        if isinstance(update, CommittedEvents):
            markets = (event.market for event in update.events if isinstance(event, MarkPriceUpdated))
            self._mark_price_heights.update(dict.fromkeys(markets, update.height))
        super().add_update(update, size_bytes)

    def handle_omission(self, height: int, events: list[Event]) -> None:
        """A mark price that a yielded one has superseded ends no stream."""
        required_events = [
            event
            for event in events
            if not isinstance(event, MarkPriceUpdated) or self._mark_price_heights.get(event.market, 0) <= height
        ]
        if required_events:
            super().handle_omission(height, required_events)
