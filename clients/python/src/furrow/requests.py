"""Signed requests, and what a caller learns about them."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import cast

from furrow.actions import Action, CancelOrder, Deposit, DepositOnce, PlaceOrder, ReplaceOrder, UpdateOraclePrices
from furrow.codec import U64, Bytes32, Codec, read_varint, write_varint
from furrow.digests import REQUEST_DOMAIN, compute_digest
from furrow.errors import ActionRejectedError, FurrowError, InvalidInputError, check_type
from furrow.events import EVENT_CODEC, ActionRejected, Event
from furrow.frames import ErrorCode
from furrow.keys import KEY_BYTES, SIGNATURE_BYTES, Key
from furrow.proofs import EventProof

MAX_ACTIONS = 256
MAX_REQUEST_BYTES = 16384
_DIGEST_PREFIX_BYTES = 16


@dataclass(slots=True)
class RequestBody:
    signer: Bytes32
    owner: Bytes32 | None
    nonce: U64
    expiry_ms: U64
    actions: list[Action]


REQUEST_BODY_CODEC: Codec[RequestBody] = Codec(RequestBody)


def _get_nonce_offset(body: bytes) -> int:
    return KEY_BYTES + 1 + (KEY_BYTES if body[KEY_BYTES] else 0)


@dataclass
class Request:
    """A signed request. It executes at most once, however often it is submitted."""

    request_id: bytes
    encoded: bytes = field(repr=False)
    # False from the signing until the submission. It is not a field, so it is true in a copy or a restored request.
    may_be_held = True
    # The key, if a client of this process has signed the request with a session nonce. It is no field either.
    session_key = cast(Key | None, None)

    def __reduce__(self) -> tuple[type["Request"], tuple[bytes, bytes]]:
        return Request, (self.request_id, self.encoded)

    @property
    def expiry_ms(self) -> int:
        return int.from_bytes(self.request_id[_DIGEST_PREFIX_BYTES:], "big")

    @property
    def account_key(self) -> bytes:
        """The `owner` of the request, or else its `signer`."""
        offset = KEY_BYTES + 1 if self.encoded[KEY_BYTES] else 0
        return self.encoded[offset : offset + KEY_BYTES]

    @cached_property
    def nonce(self) -> int:
        return read_varint(self.encoded, _get_nonce_offset(self.encoded))[0]

    @property
    def actions(self) -> list[Action]:
        return REQUEST_BODY_CODEC.decode_value(self.encoded[:-SIGNATURE_BYTES]).actions


def check_request(request: Request, chain_id: bytes) -> None:
    """Validators would answer a request of another chain under another id, which no caller waits for."""
    check_type("request", request, Request, "sign_actions")
    digest = compute_digest(REQUEST_DOMAIN, chain_id + request.encoded[:-SIGNATURE_BYTES])
    if not request.request_id.startswith(digest[:_DIGEST_PREFIX_BYTES]):
        raise InvalidInputError(f"request {request.request_id.hex()} was not signed for chain_id {chain_id.hex()}")


def list_client_order_ids(actions: Iterable[Action]) -> set[int] | None:
    """Returns the orders that `actions` name, or None if their effect can depend on any other action."""
    order_ids = set()
    for action in actions:
        if isinstance(action, PlaceOrder | CancelOrder | ReplaceOrder):
            order_ids.add(action.client_order_id)
        elif not isinstance(action, Deposit | DepositOnce | UpdateOraclePrices):
            return None
    return order_ids


class RequestDraft:
    """A validated request body, whose nonce and expiry can change until it is signed."""

    __slots__ = ("actions", "body", "expiry_ms", "key")

    def __init__(self, key: Key, actions: Sequence[Action], expiry_ms: int, nonce: int) -> None:
        check_type("key", key, Key, "load_key")
        if not 1 <= len(actions) <= MAX_ACTIONS:
            raise InvalidInputError(f"a request has 1 to {MAX_ACTIONS} actions, got {len(actions)}")
        self.key, self.actions, self.expiry_ms = key, list(actions), expiry_ms
        body = RequestBody(key.public_key, key.owner, nonce, expiry_ms, self.actions)
        self.body = REQUEST_BODY_CODEC.encode_value(body)
        if (size_bytes := len(self.body) + SIGNATURE_BYTES) > MAX_REQUEST_BYTES:
            raise InvalidInputError(f"a signed request has at most {MAX_REQUEST_BYTES} bytes, got {size_bytes}")

    def sign_body(self, chain_id: bytes, expiry_ms: int, nonce: int) -> Request:
        nonce_offset = _get_nonce_offset(self.body)
        _, expiry_offset = read_varint(self.body, nonce_offset)
        _, actions_offset = read_varint(self.body, expiry_offset)
        header = bytearray(self.body[:nonce_offset])
        write_varint(header, nonce)
        write_varint(header, expiry_ms)
        body = bytes(header) + self.body[actions_offset:]
        digest = compute_digest(REQUEST_DOMAIN, chain_id + body)
        request_id = digest[:_DIGEST_PREFIX_BYTES] + expiry_ms.to_bytes(8, "big")
        request = Request(request_id, body + self.key.sign_digest(digest))
        request.may_be_held, request.nonce = False, nonce
        return request


def sign_request(key: Key, chain_id: bytes, actions: list[Action], expiry_ms: int, nonce: int) -> Request:
    """Signs without a connection."""
    return RequestDraft(key, actions, expiry_ms, nonce).sign_body(chain_id, expiry_ms, nonce)


def add_request_note(error: BaseException, request: Request) -> None:
    """`error`, such as a KeyboardInterrupt, has interrupted the wait for `request`."""
    if not isinstance(error, FurrowError):
        error.add_note(f"request {request.request_id.hex()} may still execute")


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
        events = list(EVENT_CODEC.iterate_values(self.encoded_events))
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
