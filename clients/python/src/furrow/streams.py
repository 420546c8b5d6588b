"""Verified streams of events: each event once, in order, across validators."""

import asyncio
import itertools
from abc import abstractmethod
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from dataclasses import dataclass, replace

from furrow import frames
from furrow.errors import FurrowError, InvalidInputError, ProofError, ProtocolError, UnavailableError, check_type
from furrow.events import Event, Fill, get_sequence
from furrow.proofs import ProofVerifier
from furrow.queries import ACCOUNT_CODEC, Account, QueryRunner
from furrow.requests import PendingEvents, Retraction
from furrow.subscription import CursorError, Subscription, check_frame_range
from furrow.transport import ENDPOINT_ERRORS, Transport

MAX_PENDING_BLOCKS = 1024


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


def make_account_cursor(account: Account) -> Cursor:
    """Returns the cursor of the events that follow the state `account`."""
    return Cursor(account.height + 1, account.height + 1, account.last_sequence)


@dataclass(slots=True)
class CommittedEvents:
    """Verified events of the block at `height`. Without events, it only advances `cursor`, and has no proof."""

    height: int
    time_ms: int
    events: list[Event]
    cursor: Cursor


StreamUpdate = CommittedEvents | PendingEvents | Retraction


class _EventSubscription(Subscription[StreamUpdate]):
    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        stream: frames.Stream,
        cursor: Cursor | None,
        include_pending: bool,
    ) -> None:
        if cursor is not None:
            check_type("cursor", cursor, Cursor, "an earlier update")
        super().__init__(transport)
        self._verifier = verifier
        self._stream = stream
        self._cursor = cursor
        self._include_pending = include_pending
        self._pending_heights: dict[bytes, int] = {}  # By block id.
        # Set by a detected omission, and cleared by the next event. Until then, no claim of an empty range is kept.
        self._is_rewinding = False

    @abstractmethod
    async def select_events(self, events: list[Event]) -> list[tuple[int, Event]]:
        """Returns the events of this stream, each with its sequence number."""

    @abstractmethod
    def is_gap(self, last_sequence: int, sequence: int) -> bool: ...

    def make_subscribe_frame(self) -> frames.SubscribeFrame:
        if self._cursor is not None and self._is_rewinding:
            self._cursor = replace(self._cursor, next_height=self._cursor.rewind_height)
        from_height = None if self._cursor is None else self._cursor.next_height
        return frames.SubscribeFrame(self._stream, from_height, self._include_pending, send_proofs=True)

    def handle_disconnect(self) -> list[StreamUpdate]:
        block_ids, self._pending_heights = self._pending_heights, {}
        return [Retraction(block_id) for block_id in block_ids]

    async def handle_frame(self, frame: frames.ServerFrame) -> StreamUpdate | None:
        match frame:
            case frames.SubscribedFrame() if frame.from_height > 0:
                self._cursor = self._cursor or Cursor(frame.from_height, frame.from_height)
                return None
            case frames.StreamFrame() if self._cursor is not None:
                update = await self._verify_frame(frame, self._cursor)
                self._cursor = update.cursor
                pending = self._pending_heights.items()
                self._pending_heights = {block_id: height for block_id, height in pending if height > frame.height}
                return update
            case frames.PendingStreamFrame() if self._include_pending:
                if len(self._pending_heights) >= MAX_PENDING_BLOCKS:
                    raise ProtocolError(f"more than {MAX_PENDING_BLOCKS} blocks are pending")
                self._pending_heights[frame.block_id] = frame.height
                return PendingEvents(frame.height, frame.block_id, frame.events)
            case frames.RetractedFrame():
                return None if self._pending_heights.pop(frame.block_id, None) is None else Retraction(frame.block_id)
        raise ProtocolError(f"unexpected {type(frame).__name__} in an event stream")

    async def _verify_frame(self, frame: frames.StreamFrame, cursor: Cursor) -> CommittedEvents:
        check_frame_range(frame, cursor.next_height)
        cursor = replace(cursor, next_height=frame.height + 1)
        if frame.proof is None:
            if frame.events:
                raise ProofError(f"the events of height {frame.height} have no proof")
            return CommittedEvents(frame.height, frame.time_ms, [], cursor)
        header, proven_events = self._verifier.verify_events(frame.proof)
        if header.height != frame.height:
            raise ProofError(f"the frame of height {frame.height} has a proof of height {header.height}")
        events, last_sequence = [], cursor.last_sequence
        for sequence, event in await self.select_events(proven_events):
            if sequence <= last_sequence:
                continue
            if self.is_gap(last_sequence, sequence):
                # Before a rewind, the omission can be that of a previous endpoint.
                error_type = CursorError if self._is_rewinding else ProtocolError
                self._is_rewinding = True
                raise error_type(f"an event was omitted: sequence number {sequence} follows {last_sequence}")
            events.append(event)
            last_sequence = sequence
        if events:
            cursor = Cursor(header.height + 1, header.height, last_sequence)
            self._is_rewinding = False
            self.record_progress()
        return CommittedEvents(header.height, header.time_ms, events, cursor)


class TradeSubscription(_EventSubscription):
    """Trade ids count the fills of all markets, so only the stream of all markets shows an omission."""

    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        market: int | None,
        cursor: Cursor | None,
        include_pending: bool,
    ) -> None:
        super().__init__(transport, verifier, frames.TradeStream(market), cursor, include_pending)
        self._market = market

    def make_subscribe_frame(self) -> frames.SubscribeFrame:
        self._is_rewinding |= self.is_stalled()
        return super().make_subscribe_frame()

    async def select_events(self, events: list[Event]) -> list[tuple[int, Event]]:
        fills = (event for event in events if isinstance(event, Fill))
        return [(fill.trade_id, fill) for fill in fills if self._market in (None, fill.market)]

    def is_gap(self, last_sequence: int, sequence: int) -> bool:
        return self._market is None and last_sequence != 0 and sequence != last_sequence + 1


class AccountSubscription(_EventSubscription):
    """Also audits the stream against the other endpoints, because no gap shows an omission of the latest events."""

    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        queries: QueryRunner,
        key: bytes,
        cursor: Cursor,
        include_pending: bool,
    ) -> None:
        super().__init__(transport, verifier, frames.AccountStream(key), cursor, include_pending)
        self._queries = queries
        self._key = key
        self._path = f"/v1/accounts/{key.hex()}"
        self._account_id: int | None = None
        self._audit_error: ProtocolError | None = None

    async def iterate_updates(self) -> AsyncGenerator[StreamUpdate, None]:
        auditor = asyncio.create_task(self._run_audits())
        try:
            async with aclosing(super().iterate_updates()) as updates:
                async for update in updates:
                    yield update
        finally:
            auditor.cancel()

    async def handle_frame(self, frame: frames.ServerFrame) -> StreamUpdate | None:
        error, self._audit_error = self._audit_error, None
        if error is not None and not isinstance(frame, frames.SubscribedFrame):
            raise error
        return await super().handle_frame(frame)

    async def select_events(self, events: list[Event]) -> list[tuple[int, Event]]:
        if self._account_id is None:
            with suppress(UnavailableError):
                self._account_id = await self._queries.find_account_id(self._key)
        if self._account_id is None:
            raise ProtocolError(f"the validators do not confirm an account for key {self._key.hex()}")
        return [(sequence, event) for event in events if (sequence := get_sequence(event, self._account_id))]

    def is_gap(self, last_sequence: int, sequence: int) -> bool:
        return sequence != last_sequence + 1

    async def _run_audits(self) -> None:
        """Gives the stream `audit_interval_s` to reach the state that each endpoint in turn reports."""
        previous_lag: int | None = None
        for endpoint in itertools.cycle(self._transport.endpoints):
            if self._transport.is_closed:
                return
            account, previous = None, self._cursor
            with suppress(*ENDPOINT_ERRORS):
                account = ACCOUNT_CODEC.parse_json(await self._transport.fetch_json(endpoint, self._path))
            await asyncio.sleep(self._transport.settings.audit_interval_s)
            cursor = self._cursor
            if account is None or cursor is None or previous is None:
                continue
            if not previous.last_sequence == cursor.last_sequence < account.last_sequence:
                previous_lag = None
                continue
            lag = account.height + 1 - cursor.next_height
            is_catching_up = lag > 0 and (previous_lag is None or lag < previous_lag)
            previous_lag = lag
            if not is_catching_up and await self._confirm_later_event(cursor.last_sequence):
                self._is_rewinding |= lag <= 0
                self._audit_error = ProtocolError(
                    f"the stream is at sequence number {cursor.last_sequence}, {endpoint} at {account.last_sequence}"
                )

    async def _confirm_later_event(self, last_sequence: int) -> bool:
        """Keeps one faulty endpoint from forcing a rewind. Without any agreement, a rewind is the safe choice."""

        def has_later_event(body: object) -> bool:
            return ACCOUNT_CODEC.parse_json(body).last_sequence > last_sequence

        with suppress(FurrowError):
            return bool(await self._queries.find_value(self._path, has_later_event, self._transport.confirmation_count))
        return True
