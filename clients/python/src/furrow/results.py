"""What a caller learns about a request: its verified result, and its unverified progress."""

from dataclasses import dataclass, field
from functools import cached_property

from furrow.errors import ActionRejectedError
from furrow.events import EVENT_CODEC, ActionRejected, Event, SessionAdvanced
from furrow.frames import ErrorCode
from furrow.proof_records import EventProof
from furrow.requests import Request


def omit_session_event(events: list[Event]) -> list[Event]:
    """Returns the events of the caller's own actions."""
    return events[:-1] if events and isinstance(events[-1], SessionAdvanced) else events


@dataclass
class Result:
    """A committed request. `proof` covers every other field."""

    request_id: bytes
    height: int
    time_ms: int
    encoded_events: bytes = field(repr=False)
    proof: EventProof = field(repr=False)
    request: Request = field(repr=False)

    @cached_property
    def events(self) -> list[Event]:
        events = omit_session_event(list(EVENT_CODEC.iterate_values(self.encoded_events)))
        if (index := self.request.appended_action_index) is not None:
            # The client appended a schedule, and its time has passed. No action of the caller has failed.
            events = [event for event in events if not (type(event) is ActionRejected and event.action_index == index)]
        if rejections := [event for event in events if isinstance(event, ActionRejected)]:
            actions = dict(enumerate(self.request.actions))
            for rejection in rejections:
                rejection.client_order_id = getattr(actions.get(rejection.action_index), "client_order_id", None)
        return events

    def raise_for_rejection(self) -> "Result":
        """Raises ActionRejectedError for the first rejected action. The other actions have executed regardless."""
        for event in self.events:
            if isinstance(event, ActionRejected):
                raise ActionRejectedError(event.action_index, event.reason, event.client_order_id)
        return self


@dataclass(slots=True)
class Accepted:
    """The validator at `endpoint` claims to have the request in its mempool."""

    endpoint: str


@dataclass(slots=True)
class Refused:
    """The validator at `endpoint` claims to have dropped one submission. The request can still commit."""

    endpoint: str
    code: ErrorCode
    message: str
    retry_after_s: float


@dataclass(slots=True)
class PendingEvents:
    """Unverified events of an uncommitted block. Order ids, trade ids and sequence numbers are 0."""

    height: int
    block_id: bytes
    events: list[Event]


@dataclass(slots=True)
class Retraction:
    """The `PendingEvents` with this `block_id` are void."""

    block_id: bytes


RequestUpdate = Accepted | Refused | PendingEvents | Retraction
