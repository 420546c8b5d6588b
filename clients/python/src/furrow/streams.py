"""Verified streams of events: each event once, in order, across validators."""

import asyncio
import itertools
import random
from abc import abstractmethod
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, replace

from furrow import frames
from furrow.codec import MAX_LIST_LENGTH
from furrow.errors import (
    InvalidInputError,
    ProofError,
    ProtocolError,
    StreamError,
    UnavailableError,
    check_type,
)
from furrow.events import Event, Fill, FundingApplied, MarketStatusChanged, MarkPriceUpdated, get_sequence
from furrow.height_search import StartTime, find_retained_height
from furrow.monitor import MAX_LAG_S
from furrow.queries import ACCOUNT_CODEC, Account
from furrow.requests import PendingEvents, Retraction
from furrow.stream_reader import compute_age_s
from furrow.subscription import CursorError, ResubscribeError, StreamContext, Subscription, run_until_first_exit
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError

MAX_PENDING_BLOCKS = 1024
MAX_HEIGHT = (1 << 63) - 1


@dataclass(frozen=True, slots=True)
class Cursor:
    """A position in a stream, valid on every validator. The default is the start of the chain.

    `next_height` relies on a validator's claim that it omitted nothing. If that turns out false, the stream reads again
    from `rewind_height`, the height of the last verified event, and skips the events up to `last_sequence`. In a trade
    stream, `last_sequence` is a trade id.
    """

    next_height: int = 1
    rewind_height: int = 1
    last_sequence: int = 0

    def __post_init__(self) -> None:
        if min(self.next_height, self.rewind_height) < 1 or self.last_sequence < 0:
            raise InvalidInputError(f"heights start at 1 and last_sequence at 0, got {self}")


class _UnconfirmedCursor(Cursor):
    """Rests on one endpoint's claim that all events up to `last_sequence` are below `next_height`."""

    __slots__ = ()


def make_account_cursor(account: Account) -> Cursor:
    """Returns the cursor of the events that follow the state `account`."""
    cursor_type = Cursor if account.is_confirmed else _UnconfirmedCursor
    return cursor_type(account.height + 1, account.height + 1, account.last_sequence)


@dataclass(slots=True)
class CommittedEvents:
    """Verified events of the block at `height`. Without events, it only advances `cursor`."""

    height: int
    time_ms: int
    events: list[Event]
    cursor: Cursor

    @property
    def age_s(self) -> float:
        return compute_age_s(self.time_ms)


StreamUpdate = CommittedEvents | PendingEvents | Retraction


class _EventSubscription(Subscription[StreamUpdate]):
    def __init__(
        self, context: StreamContext, stream: frames.Stream, cursor: Cursor | None, include_pending: bool
    ) -> None:
        if cursor is not None:
            check_type("cursor", cursor, Cursor, "an earlier update")
        super().__init__(context)
        self._stream = stream
        self._start_time = StartTime(context.transport, context.verifier, context.monitor) if cursor is None else None
        self._cursor = cursor or Cursor()
        self._include_pending = include_pending
        self._pending_heights: dict[bytes, int] = {}  # By block id.
        # Set by a detected omission, and cleared by the next event. Until then, no claim of an empty range is kept.
        self._is_rewinding = False
        # f + 1 endpoints have confirmed a further event up to this height. Until it arrives, nothing is yielded.
        self._missing_event_height: int | None = None
        self._has_skipped_heights = False  # The channel starts above the cursor, at its endpoint's oldest block.

    @abstractmethod
    def select_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        """Returns the events of this stream, each with its sequence number."""

    @abstractmethod
    def is_gap(self, last_sequence: int, sequence: int) -> bool: ...

    async def make_subscribe_frame(self) -> frames.SubscribeFrame:
        if self._start_time is not None:
            start_height = await self._start_time.find_height(self._context.monitor, self._context.queries)
            self._cursor, self._start_time = Cursor(start_height, start_height), None
        if self._is_rewinding or await self._is_beyond_chain(self._cursor.next_height):
            if await self._is_beyond_chain(self._cursor.rewind_height):
                raise StreamError(f"{self._cursor} is beyond the chain's height {self._verifier.highest_height}")
            self._cursor = replace(self._cursor, next_height=self._cursor.rewind_height)
        return frames.SubscribeFrame(self._stream, self._cursor.next_height, self._include_pending, send_proofs=True)

    async def _is_beyond_chain(self, height: int) -> bool:
        """A validator waits for a height that it has not reached, so this is asked once a subscription has failed."""
        if height > MAX_HEIGHT:
            return True
        if self._failure_count == 0 or height <= self._verifier.highest_height + 1:
            return False
        await asyncio.sleep(MAX_LAG_S)
        await self._context.monitor.refresh_head()
        return self._context.monitor.is_head_recent() and height > self._verifier.highest_height + 1

    def handle_disconnect(self) -> None:
        block_ids, self._pending_heights = self._pending_heights, {}
        for block_id in block_ids:
            self.add_update(Retraction(block_id), len(block_id))

    def handle_frame(self, frame: frames.ServerFrame, size_bytes: int) -> None:
        match frame:
            case frames.StreamFrame():
                update = self._verify_frame(frame)
                pending = self._pending_heights.items()
                self._pending_heights = {block_id: height for block_id, height in pending if height > update.height}
                if self._missing_event_height is None:
                    self._cursor = update.cursor
                    if not self._is_rewinding:
                        self.record_progress()
                    self.add_update(update, size_bytes)
                elif update.height >= self._missing_event_height:
                    self._is_rewinding = True
                    raise CursorError(f"the event after {self._cursor} is missing up to height {update.height}")
            case frames.PendingStreamFrame():
                if not self._include_pending:
                    raise ProtocolError("pending content was not requested")
                if len(self._pending_heights) >= MAX_PENDING_BLOCKS:
                    raise ProtocolError(f"more than {MAX_PENDING_BLOCKS} blocks are pending")
                self._pending_heights[frame.block_id] = frame.height
                self.add_update(PendingEvents(frame.height, frame.block_id, frame.events), size_bytes)
            case frames.RetractedFrame() if frame.block_id in self._pending_heights:
                del self._pending_heights[frame.block_id]
                self.add_update(Retraction(frame.block_id), size_bytes)

    def _verify_frame(self, frame: frames.StreamFrame) -> CommittedEvents:
        if frame.proof is None:
            if frame.events:
                raise ProofError(f"the events of height {frame.height} have no proof")
            cursor = replace(self._cursor, next_height=frame.height + 1)
            return CommittedEvents(frame.height, self._verifier.find_time_ms(frame.height), [], cursor)
        header, proven_events = self._verifier.verify_events(frame.proof)
        if header.height != frame.height:
            raise ProofError(f"the frame of height {frame.height} has a proof of height {header.height}")
        events, last_sequence = [], self._cursor.last_sequence
        for sequence, event in self.select_events(header.height, proven_events):
            if sequence <= last_sequence:
                continue
            if self.is_gap(last_sequence, sequence):
                # Before a rewind, the omission can be that of a previous endpoint.
                error_type = CursorError if self._is_rewinding or self._has_skipped_heights else ProtocolError
                self._is_rewinding = True
                raise error_type(f"an event was omitted: sequence number {sequence} follows {last_sequence}")
            events.append(event)
            last_sequence = sequence
        rewind_height = header.height if events else self._cursor.rewind_height
        if events:
            self._is_rewinding = self._has_skipped_heights = False
            self._missing_event_height = None
        cursor = Cursor(header.height + 1, rewind_height, last_sequence)
        return CommittedEvents(header.height, header.time_ms, events, cursor)


class MarketSubscription(_EventSubscription):
    """The events of `market`, or of all markets."""

    stream_type: type[frames.TradeStream] | type[frames.PriceStream]

    def __init__(
        self, context: StreamContext, market: int | None, cursor: Cursor | None, include_pending: bool
    ) -> None:
        super().__init__(context, self.stream_type(market), cursor, include_pending)
        self._market = market

    def select_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        return self.select_market_events(height, events)

    @abstractmethod
    def select_market_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]: ...


class TradeSubscription(MarketSubscription):
    """Trade ids count the fills of all markets, so only the stream of all markets shows an omission."""

    stream_type = frames.TradeStream

    def select_market_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        fills = (event for event in events if isinstance(event, Fill))
        return [(fill.trade_id, fill) for fill in fills if self._market in (None, fill.market)]

    def is_gap(self, last_sequence: int, sequence: int) -> bool:
        return self._market is None and last_sequence != 0 and sequence != last_sequence + 1


class PriceSubscription(MarketSubscription):
    """These events have no sequence numbers, so each is numbered by its height and its position in the block."""

    stream_type = frames.PriceStream

    def select_market_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        prices = (
            event for event in events if isinstance(event, MarkPriceUpdated | FundingApplied | MarketStatusChanged)
        )
        selected = (event for event in prices if self._market in (None, event.market))
        return list(enumerate(selected, height * MAX_LIST_LENGTH))

    def is_gap(self, last_sequence: int, sequence: int) -> bool:
        return False


class AccountSubscription(_EventSubscription):
    """Also audits the stream against the other endpoints, because no gap shows an omission of the latest events."""

    def __init__(self, context: StreamContext, key: bytes, cursor: Cursor, include_pending: bool) -> None:
        super().__init__(context, frames.AccountStream(key), cursor, include_pending)
        self._queries = context.queries
        self._skipping_sequence: int | None = None  # The `last_sequence` whose successor can be above pruned heights.
        self._start_sequence = cursor.last_sequence
        self._is_start_unconfirmed = isinstance(cursor, _UnconfirmedCursor)
        self._key = key
        self._path = f"/v1/accounts/{key.hex()}"
        self._account_id: int | None = None
        # The endpoint that has sent events before the account's id was established.
        self._claiming_endpoint: str | None = None

    async def run_subscription(self) -> None:
        await run_until_first_exit(super().run_subscription(), self._run_audits())

    async def make_subscribe_frame(self) -> frames.SubscribeFrame:
        if self._account_id is None:
            with suppress(UnavailableError):
                self._account_id = await self._queries.find_account_id(self._key)
        if self._account_id is None and self._claiming_endpoint is not None:
            error = ProtocolError(f"the validators do not confirm an account for key {self._key.hex()}")
            self._transport.record_failure(self._claiming_endpoint, error)
            await asyncio.sleep(RETRY_DELAY_S)
        self._claiming_endpoint = None
        if self._is_skipping() and self._missing_event_height is None:
            height, last_sequence = self._verifier.highest_height + 1, self._cursor.last_sequence
            comparison, self._missing_event_height = await self._compare_sequence(last_sequence)
            if comparison == 0:
                self._cursor = Cursor(height, height, last_sequence)
                self._skipping_sequence, self._is_rewinding = None, False
        return await super().make_subscribe_frame()

    async def prepare_request(self, endpoint: str, request: frames.SubscribeFrame) -> frames.SubscribeFrame:
        """The sequence number of the next event shows whether the pruned heights had any."""
        height = self._cursor.next_height
        if self._is_skipping() and self._missing_event_height is not None:
            height = await find_retained_height(self._transport, endpoint, height, self._verifier.highest_height)
        self._has_skipped_heights = height > self._cursor.next_height
        return replace(request, from_height=height)

    def enable_skipping(self) -> bool:
        was_skipping, self._skipping_sequence = self._is_skipping(), self._cursor.last_sequence
        return not was_skipping and HistoryUnavailableError in map(type, self._cursor_errors.values())

    def _is_skipping(self) -> bool:
        return self._skipping_sequence == self._cursor.last_sequence

    def select_events(self, height: int, events: Iterable[Event]) -> list[tuple[int, Event]]:
        if self._account_id is None:
            self._claiming_endpoint = self.endpoint
            raise ResubscribeError
        selected = [(sequence, event) for event in events if (sequence := get_sequence(event, self._account_id))]
        if self._is_start_unconfirmed and selected and selected[0][0] <= self._start_sequence:
            cause = f"its last_sequence is {self._start_sequence}, but event {selected[0][0]} is at height {height}"
            self.end_subscription(StreamError(f"the cursor is from a false state of the account: {cause}"))
            raise ResubscribeError
        return selected

    def is_gap(self, last_sequence: int, sequence: int) -> bool:
        return sequence != last_sequence + 1

    async def _run_audits(self) -> None:
        """Gives the stream `audit_interval_s` to reach the state that each other endpoint in turn reports."""
        endpoints = self._transport.endpoints
        for endpoint in itertools.cycle(random.sample(endpoints, len(endpoints))):
            if endpoint == self.endpoint and len(endpoints) > 1:
                continue
            account = None
            with suppress(*ENDPOINT_ERRORS):
                account = ACCOUNT_CODEC.parse_json(await self._transport.fetch_json(endpoint, self._path))
            await asyncio.sleep(self._transport.settings.audit_interval_s)
            if account is not None and account.height <= self._verifier.highest_height:
                await self._check_sequence(account.last_sequence, self._verifier.highest_height)

    def _has_passed_height(self, height: int) -> bool:
        return self._channel is not None and not self._channel.end_cause.done() and (self._next_height or 0) > height

    async def _check_sequence(self, expected_sequence: int, height: int) -> None:
        """Rewinds on another endpoint if the stream passes `height` below `expected_sequence`."""
        while not self._has_passed_height(height) and self._cursor.last_sequence != expected_sequence:
            await asyncio.sleep(RETRY_DELAY_S)  # The subscription leaves an endpoint that stays behind.
        last_sequence, channel = self._cursor.last_sequence, self._channel
        # The sequence number of the caller's cursor is unverified, and only the state at its height can disprove it.
        is_unverified = last_sequence == self._start_sequence and self._cursor.rewind_height <= height + 1
        if last_sequence == expected_sequence or (last_sequence > expected_sequence and not is_unverified):
            return
        comparison, event_height = await self._compare_sequence(last_sequence)
        if comparison == -1 and is_unverified:
            raise StreamError(f"{self._cursor} has a last_sequence above that of the account")
        # One faulty endpoint cannot force a rewind. Without any agreement, a rewind is the safe choice.
        if comparison in (0, -1) or last_sequence > expected_sequence:
            return
        await asyncio.sleep(RETRY_DELAY_S)  # The confirmed event can be one that has only just committed.
        if self._cursor.last_sequence == last_sequence and self._channel is channel and channel is not None:
            error_type = ProtocolError if self._missing_event_height is None else CursorError
            self._is_rewinding, self._missing_event_height = True, event_height
            message = f"the stream is at sequence number {last_sequence}, the account at {expected_sequence}"
            channel.end_channel(error_type(message))

    async def _compare_sequence(self, last_sequence: int) -> tuple[int | None, int | None]:
        """Returns the confirmed sign of the account's sequence number minus `last_sequence`, or None.

        If it is 1, the second value is an upper bound on the height of the next event.
        """
        heights = []

        def compare_sequence(body: object) -> int:
            account = ACCOUNT_CODEC.parse_json(body)
            heights.append(account.height)
            return max(-1, min(1, account.last_sequence - last_sequence))

        with suppress(UnavailableError):
            if (comparison := await self._queries.find_value(self._path, compare_sequence)) is None:
                return -min(1, last_sequence), None
            return comparison, max(heights) if comparison == 1 else None
        return None, None
