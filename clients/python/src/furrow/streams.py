"""Verified streams of events: each event once, in order, across validators."""

import asyncio
from abc import abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from furrow import frames
from furrow.errors import InvalidInputError, ProofError, ProtocolError, StreamError, check_type
from furrow.events import Event, Fill, MarketStreamKind, Receipt, WithdrawalRecorded
from furrow.height_search import StartTime, find_retained_height
from furrow.limit_scale import LimitScale
from furrow.market_events import select_market_events
from furrow.monitor import PROBE_INTERVAL_S
from furrow.proof_records import AccountQuery, ExecutionHeader, MarketQuery, StateQuery, TotalsQuery
from furrow.proofs import decode_events
from furrow.proven_state import ProvenState
from furrow.query_results import Account
from furrow.results import PendingEvents, Retraction
from furrow.sequences import get_sequence
from furrow.stream_progress import MIN_CATCH_UP_RATIO, ChannelProgress
from furrow.stream_reader import compute_age_s
from furrow.subscription import CursorError, ResubscribeError, StreamContext, Subscription
from furrow.transport import HistoryUnavailableError

MAX_PENDING_BLOCKS = 1024
# The timeout for the events that a proof of the state counts.
MAX_EVENT_WAIT_S = 4.0
MAX_HEIGHT = (1 << 63) - 1
# A cursor is beyond the chain if this many probes find a recent head below it.
MAX_CURSOR_PROBE_COUNT = 8
# What an update without events counts towards the limit on unread bytes.
EMPTY_UPDATE_BYTES = 256


@dataclass(frozen=True, slots=True)
class Cursor:
    """A position in a stream, valid on every validator. The default is the start of the chain.

    The blocks below `next_height` have been yielded, and those below `rewind_height` are proven to be complete. An
    account stream resumes there, and skips the events up to `last_sequence`. That is a withdrawal id in their
    stream, and a trade id in a trade stream.
    """

    next_height: int = 1
    rewind_height: int = 1
    last_sequence: int = 0

    def __post_init__(self) -> None:
        if min(self.next_height, self.rewind_height) < 1 or self.last_sequence < 0:
            raise InvalidInputError(f"heights start at 1 and last_sequence at 0, got {self}")


def make_account_cursor(account: Account) -> Cursor:
    """Returns the cursor of the events that follow the state `account`."""
    return Cursor(account.height + 1, account.height + 1, account.last_sequence)


@dataclass(slots=True)
class CommittedEvents:
    """Proven events of the block at `height`. Without events, it shows that none is missing up to `height`.

    Unless `is_verified`, earlier events may have been omitted.
    """

    height: int
    time_ms: int
    events: list[Event]
    cursor: Cursor
    is_verified: bool = field(default=True, compare=False)
    receipts: list[Receipt] = field(default_factory=list, compare=False, repr=False)  # All of the proven pages.

    @property
    def age_s(self) -> float:
        return compute_age_s(self.time_ms)


StreamUpdate = CommittedEvents | PendingEvents | Retraction


class _EventSubscription(Subscription[StreamUpdate]):
    """Events prove that none is missing before them, and periodic proofs of the state that none is missing after."""

    def __init__(
        self, context: StreamContext, stream: frames.Stream, query: StateQuery, cursor: Cursor, include_pending: bool
    ) -> None:
        check_type("cursor", cursor, Cursor, "an earlier update")
        super().__init__(context)
        self._stream = stream
        self._query = query
        self._cursor = cursor
        self._include_pending = include_pending
        self._pending_heights: dict[bytes, int] = {}  # By block id.
        self._yielded_height = 0
        self._skipping_cursor: Cursor | None = None  # One whose height no reachable endpoint retains.
        self._has_state = asyncio.Event()
        self._event_progress: ChannelProgress | None = None
        self._awaited_state: ProvenState | None = None  # The oldest one that counts events which have not arrived.
        self._awaited_s = 0.0  # How long that has lasted, since the last update that gained on the chain.
        self._gain_time_ms = 0  # The block time of that update.
        # A cursor, and the height below which an endpoint has claimed that no event follows it. The next endpoint
        # continues there, so a long search of the history survives a change of endpoint.
        self._claimed_start: tuple[Cursor, int] | None = None
        self._wait_scale = LimitScale(context.transport.agreement_count)  # Of MAX_EVENT_WAIT_S.

    @abstractmethod
    def get_start_height(self) -> int:
        """Returns the lowest height that can have an event after the cursor."""

    @abstractmethod
    def has_all_events(self, state: ProvenState) -> bool:
        """Returns whether the cursor is past every event up to `state`."""

    @abstractmethod
    def select_events(self, header: ExecutionHeader, events: Iterable[Event]) -> tuple[list[Event], Cursor]:
        """Returns this stream's events after the cursor, and the cursor after them. Raises CursorError at a gap."""

    def can_prove_completeness(self) -> bool:
        return True

    async def prepare_start(self) -> None:
        """A validator would wait without a limit for a height that the chain has not reached."""
        for probe_count in range(MAX_CURSOR_PROBE_COUNT + 1):
            if self.get_start_height() <= self._verifier.highest_height + 1:
                return
            if self.get_start_height() > MAX_HEIGHT:
                break
            await asyncio.sleep(PROBE_INTERVAL_S if probe_count else 0)
            await self.wait_for_current_height()
            if self.get_start_height() > self._verifier.highest_height + 1:
                await self._context.monitor.refresh_head()
        raise StreamError(f"{self._cursor} is beyond the chain's height {self._verifier.highest_height}")

    async def open_channels(self, endpoint: str) -> None:
        self.open_state_channel(self._query, self.handle_state)
        await self._has_state.wait()
        height = self._find_claimed_height() or self.get_start_height()
        if self._cursor == self._skipping_cursor:  # The next event shows whether the pruned heights had any.
            height = await find_retained_height(self._transport, endpoint, height, self._verifier.highest_height)
        request = frames.SubscribeFrame(self._stream, height, self._include_pending, send_proofs=True)
        self._event_progress = self.open_channel(request, self._handle_frame)

    def check_updates(self) -> None:
        """Empty frames prove nothing, so however fast they advance, the events that a state counts have a timeout."""
        if self._awaited_state is None or self._event_progress is None:
            return
        self._awaited_s += PROBE_INTERVAL_S
        scale = max(self._wait_scale.get_scale(), self._progress_checker.timeout_scale.get_scale())
        has_standby = len(self._transport.endpoints) - len(self._cursor_errors.keys() - {self.endpoint}) > 1
        if self._awaited_s < scale * MAX_EVENT_WAIT_S or not has_standby:
            return
        height = self._event_progress.next_height or 0
        if self.can_prove_completeness() and height > (self._find_claimed_height() or self.get_start_height()):
            self._claimed_start, self._cursor_deadline = (self._cursor, height), None
        raise TimeoutError(f"the events up to height {self._awaited_state.height} are {self._awaited_s} s late")

    def classify_failure(self, endpoint: str, error: Exception) -> Exception:
        if not isinstance(error, CursorError) or self._find_claimed_height() is None:
            return error
        self._claimed_start = None
        self._wait_scale.record_excess(endpoint, self._wait_scale.get_scale())
        return ResubscribeError("an earlier endpoint may have omitted the event")

    def _find_claimed_height(self) -> int | None:
        return self._claimed_start[1] if self._claimed_start and self._claimed_start[0] == self._cursor else None

    def enable_skipping(self) -> bool:
        is_pruned = HistoryUnavailableError in map(type, self._cursor_errors.values())
        if self._cursor == self._skipping_cursor or not is_pruned or not self.can_prove_completeness():
            return False
        self._skipping_cursor = self._cursor
        return True

    def handle_disconnect(self) -> None:
        self._has_state.clear()
        self._event_progress = self._awaited_state = None
        self._awaited_s = 0.0
        block_ids, self._pending_heights = self._pending_heights, {}
        for block_id in block_ids:
            self.add_update(Retraction(block_id), len(block_id))

    def handle_state(self, state: ProvenState) -> None:
        if not self.has_all_events(state):
            self._awaited_state = self._awaited_state or state
            self._check_awaited_state()
        elif state.height > self._yielded_height and state.height + 1 >= self.get_start_height():
            cursor = Cursor(state.height + 1, state.height + 1, self._cursor.last_sequence)
            self._yield_update(CommittedEvents(state.height, state.time_ms, [], cursor), EMPTY_UPDATE_BYTES)
        if self.can_select_events():
            self._has_state.set()

    def can_select_events(self) -> bool:
        return True

    def handle_empty_frame(self, height: int) -> None:
        """The validator claims that the stream has no further event up to `height`."""
        return

    def _check_awaited_state(self) -> None:
        if (state := self._awaited_state) is None or self.has_all_events(state):
            self._awaited_state, self._awaited_s = None, 0.0
        elif self._event_progress is not None and (self._event_progress.next_height or 0) > state.height:
            raise CursorError(f"an event after {self._cursor} and up to height {state.height} was omitted")

    def _yield_update(self, update: CommittedEvents, size_bytes: int) -> None:
        update.is_verified = self._transport.settings.verify_proofs and self.can_prove_completeness()
        pending = self._pending_heights.items()
        self._pending_heights = {block_id: height for block_id, height in pending if height > update.height}
        self._cursor, self._yielded_height = update.cursor, update.height
        if update.time_ms - self._gain_time_ms >= MIN_CATCH_UP_RATIO * 1000 * self._awaited_s:
            self._gain_time_ms, self._awaited_s = update.time_ms, 0.0
        self.record_progress()
        self.add_update(update, size_bytes)

    def _handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        match frame:
            case frames.StreamFrame():
                self._verify_frame(frame, size_bytes)
                self._check_awaited_state()
            case frames.PendingStreamFrame() if frame.height > self._yielded_height:
                if not self._include_pending:
                    raise ProtocolError("pending content was not requested")
                if len(self._pending_heights) >= MAX_PENDING_BLOCKS:
                    raise ProtocolError(f"more than {MAX_PENDING_BLOCKS} blocks are pending")
                self._pending_heights[frame.block_id] = frame.height
                self.add_update(PendingEvents(frame.height, frame.block_id, frame.events), size_bytes)
            case frames.RetractedFrame() if frame.block_id in self._pending_heights:
                del self._pending_heights[frame.block_id]
                self.add_update(Retraction(frame.block_id), size_bytes)

    def _verify_frame(self, frame: frames.StreamFrame, size_bytes: int) -> None:
        if frame.proof is None:
            if frame.events:
                raise ProofError(f"the events of height {frame.height} have no proof")
            return self.handle_empty_frame(frame.height)
        header, receipts = self._verifier.verify_receipts(frame.proof)
        if header.height != frame.height:
            raise ProofError(f"the frame of height {frame.height} has a proof of height {header.height}")
        events, cursor = self.select_events(header, decode_events(receipts))
        if events:
            self._yield_update(
                CommittedEvents(header.height, header.time_ms, events, cursor, receipts=receipts), size_bytes
            )


def _select_numbered_events(
    height: int, events: Iterable[Event], last_number: int, get_number: Callable[[Event], int | None]
) -> tuple[list[Event], Cursor]:
    """Returns the events whose numbers follow `last_number`, and the cursor after them."""
    selected = []
    for event in events:
        if (number := get_number(event) or 0) > last_number:
            if number != last_number + 1:
                raise CursorError(f"an event was omitted: sequence number {number} follows {last_number}")
            selected.append(event)
            last_number = number
    return selected, Cursor(height + 1, height, last_number)


class WithdrawalSubscription(_EventSubscription):
    """The state proves the last withdrawal id."""

    def __init__(self, context: StreamContext, cursor: Cursor) -> None:
        super().__init__(context, frames.WithdrawalStream(), TotalsQuery(), cursor, include_pending=False)

    def get_start_height(self) -> int:
        return self._cursor.rewind_height

    def handle_state(self, state: ProvenState) -> None:
        if state.height >= self._cursor.rewind_height and state.globals.last_withdrawal_id < self._cursor.last_sequence:
            return self.end_subscription(
                StreamError(f"{self._cursor} has a last_sequence above the last withdrawal_id")
            )
        super().handle_state(state)

    def has_all_events(self, state: ProvenState) -> bool:
        return state.globals.last_withdrawal_id <= self._cursor.last_sequence

    def select_events(self, header: ExecutionHeader, events: Iterable[Event]) -> tuple[list[Event], Cursor]:
        def get_id(event: Event) -> int | None:
            return event.withdrawal_id if isinstance(event, WithdrawalRecorded) else None

        return _select_numbered_events(header.height, events, self._cursor.last_sequence, get_id)


class AccountSubscription(_EventSubscription):
    """The state proves the account's id and its last sequence number."""

    def __init__(self, context: StreamContext, key: bytes, cursor: Cursor, include_pending: bool) -> None:
        super().__init__(context, frames.AccountStream(key), AccountQuery(key, False), cursor, include_pending)
        self._key = key
        self._account_id: int | None = None

    def get_start_height(self) -> int:
        return self._cursor.rewind_height

    def handle_state(self, state: ProvenState) -> None:
        if self._account_id is None:
            self._account_id = state.find_account_id(self._key)
        is_after_cursor = state.height >= self._cursor.rewind_height
        if is_after_cursor and state.read_last_sequence(self._key) < self._cursor.last_sequence:
            return self.end_subscription(StreamError(f"{self._cursor} has a last_sequence above that of the account"))
        super().handle_state(state)

    def can_select_events(self) -> bool:
        return self._account_id is not None

    def has_all_events(self, state: ProvenState) -> bool:
        return state.read_last_sequence(self._key) <= self._cursor.last_sequence

    def select_events(self, header: ExecutionHeader, events: Iterable[Event]) -> tuple[list[Event], Cursor]:
        assert self._account_id is not None
        get_number = partial(get_sequence, account_id=self._account_id)
        return _select_numbered_events(header.height, events, self._cursor.last_sequence, get_number)


class MarketSubscription(_EventSubscription):
    """The trades or the price events of `market`, or of all markets.

    Each block proves its number of events and the height of the previous block with any, and the state proves the
    last such height. Blocks up to the chain's upgrade to these rules prove only their events.
    """

    def __init__(
        self,
        context: StreamContext,
        kind: MarketStreamKind,
        market: int | None,
        cursor: Cursor | None,
        include_pending: bool,
    ) -> None:
        stream: frames.Stream = frames.TradeStream(market) if kind == "trades" else frames.PriceStream(market)
        query: StateQuery = TotalsQuery() if market is None else MarketQuery(market)
        super().__init__(context, stream, query, Cursor() if cursor is None else cursor, include_pending)
        self._start_time = StartTime(context.transport, context.verifier, context.monitor) if cursor is None else None
        self._kind = kind
        self._market = market
        self._upgrade_height = 0

    async def prepare_start(self) -> None:
        if self._start_time is not None:
            start_height = await self._start_time.find_height(self._context.monitor, self._context.block_times)
            self._cursor = Cursor(start_height, start_height)
        await super().prepare_start()

    def get_start_height(self) -> int:
        return self._cursor.next_height

    def can_prove_completeness(self) -> bool:
        return self._cursor.next_height > self._upgrade_height

    def handle_state(self, state: ProvenState) -> None:
        self._upgrade_height = state.globals.upgrade_height
        super().handle_state(state)

    def handle_empty_frame(self, height: int) -> None:
        if not self.can_prove_completeness() and height >= (last_height := self._upgrade_height):
            cursor = Cursor(last_height + 1, last_height + 1, self._cursor.last_sequence)
            update = CommittedEvents(last_height, self._verifier.find_time_ms(last_height), [], cursor)
            self._yield_update(update, EMPTY_UPDATE_BYTES)

    def has_all_events(self, state: ProvenState) -> bool:
        return state.read_last_event_height(self._kind, self._market) < self._cursor.next_height

    def select_events(self, header: ExecutionHeader, events: Iterable[Event]) -> tuple[list[Event], Cursor]:
        if (height := header.height) < self._cursor.next_height:
            return [], self._cursor
        is_counted = height > self._upgrade_height
        selected, previous_height = select_market_events(self._kind, self._market, events, is_counted)
        if previous_height >= max(self._cursor.next_height, self._upgrade_height + 1):
            raise CursorError(f"the {self._kind} of height {previous_height} were omitted")
        last_trade_id = max([self._cursor.last_sequence, *(fill.trade_id for fill in selected if type(fill) is Fill)])
        cursor = Cursor(height + 1, height + 1, last_trade_id)
        if self._start_time is not None and self._start_time.is_after_block(header):
            selected, self._cursor = [], cursor
        return selected, cursor
