"""Requests and their signed versions."""

import os
import secrets
from collections import abc
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from furrow.actions import ACTION_CODEC, Action, Sequence
from furrow.codec import U64, Bytes32, Codec, write_varint
from furrow.digests import REQUEST_DOMAIN, compute_digest
from furrow.errors import FurrowError, InvalidInputError, ProtocolError, check_type
from furrow.keys import KEY_BYTES, SIGNATURE_BYTES, Key
from furrow.payload import EncodedActions, Payload
from furrow.session_numbers import reserve_batch_numbers, reserve_number

MAX_ACTIONS = 256
MAX_REQUEST_BYTES = 16384
_DIGEST_PREFIX_BYTES = 16
_MAX_VARINT_BYTES = 10
# Of all but the actions: two keys, four integers, two tags, the action count and the signature.
_MAX_ENVELOPE_BYTES = 2 * KEY_BYTES + 4 * _MAX_VARINT_BYTES + 4 + SIGNATURE_BYTES


@dataclass(slots=True)
class RequestBody:
    signer: Bytes32
    owner: Bytes32 | None
    nonce: U64
    expiry_ms: U64
    actions: list[Action]


REQUEST_BODY_CODEC: Codec[RequestBody] = Codec(RequestBody)


class SignedRequest(NamedTuple):
    request_id: bytes
    encoded: bytes

    @property
    def expiry_ms(self) -> int:
        return int.from_bytes(self.request_id[_DIGEST_PREFIX_BYTES:], "big")

    def decode_body(self) -> tuple[RequestBody, Sequence | None]:
        """Returns the body without its final Sequence, and that action."""
        try:
            body = REQUEST_BODY_CODEC.decode_value(self.encoded[:-SIGNATURE_BYTES])
        except ProtocolError as error:
            raise InvalidInputError(f"request {self.request_id.hex()}: {error}") from None
        if body.actions and isinstance(sequence := body.actions[-1], Sequence):
            body.actions.pop()
            return body, sequence
        return body, None


def sign_body(
    key: Key, chain_id: bytes, actions: EncodedActions, expiry_ms: int, nonce: int, sequence: Sequence | None
) -> SignedRequest:
    body = bytearray(key.public_key + (b"\x00" if key.owner is None else b"\x01" + key.owner))
    write_varint(body, nonce)
    write_varint(body, expiry_ms)
    write_varint(body, actions.count + (sequence is not None))
    body += actions.data
    if sequence is not None:
        body += ACTION_CODEC.encode_value(sequence)
    digest = compute_digest(REQUEST_DOMAIN, chain_id + body)
    request_id = digest[:_DIGEST_PREFIX_BYTES] + expiry_ms.to_bytes(8, "big")
    return SignedRequest(request_id, bytes(body) + key.sign_digest(digest))


def draw_nonce() -> int:
    """The highest bit is for the tags that gateways refuse in a request without a Sequence."""
    return secrets.randbits(63)


def _check_u64(name: str, value: int) -> None:
    if type(value) is not int or not 0 <= value < 1 << 64:
        raise InvalidInputError(f"{name} must be an integer from 0 to 2^64 - 1, got {value!r}")


class RequestDraft:
    """A validated request without a session. Its cancels can be signed again until `cancel_expiry_ms`."""

    __slots__ = ("cancel_expiry_ms", "chain_id", "expiry_ms", "key", "number", "payload", "process_id", "session_nonce")

    def __init__(
        self, key: Key, chain_id: bytes, actions: abc.Sequence[Action], expiry_ms: int, cancel_expiry_ms: int
    ) -> None:
        check_type("key", key, Key, "load_key")
        _check_u64("expiry_ms", expiry_ms)
        if not 1 <= len(actions) <= MAX_ACTIONS:
            raise InvalidInputError(f"a request has 1 to {MAX_ACTIONS} actions, got {len(actions)}")
        if Sequence in map(type, actions):
            raise InvalidInputError("actions has a Sequence; the client appends that itself")
        self.key, self.chain_id, self.payload = key, chain_id, Payload(actions)
        self.expiry_ms, self.cancel_expiry_ms = expiry_ms, cancel_expiry_ms
        self.process_id = os.getpid()
        self.session_nonce: int | None = None
        self.number = 0  # In the session of `session_nonce`. Its submission or its export reserves it.
        if (size_bytes := len(self.payload.actions.data) + _MAX_ENVELOPE_BYTES) > MAX_REQUEST_BYTES:
            raise InvalidInputError(f"a signed request has at most {MAX_REQUEST_BYTES} bytes, got {size_bytes}")

    def check_process(self) -> None:
        """Two processes would sign it in different sessions, and both versions could execute."""
        if os.getpid() != self.process_id:
            raise InvalidInputError(f"the request belongs to process {self.process_id}; export it before a fork")

    def reserve_number(self) -> int:
        self.number = self.number or reserve_number()
        return self.number

    def sign_payload(self, nonce: int, sequence: Sequence | None) -> SignedRequest:
        return sign_body(self.key, self.chain_id, self.payload.actions, self.expiry_ms, nonce, sequence)


class Request:
    """A request, which executes at most once however often it is submitted.

    One of `sign_actions` is signed by the client that submits it, possibly in several versions. Reading its id or its
    bytes *exports* it: it gets no further version, and if it has none, one in a session of its own or, without cancels,
    in that of the `session_nonce`. Any thread and any signal handler can call the methods. Only the properties are
    documented.
    """

    draft: RequestDraft | None = None
    is_exported = True
    # False while no signed bytes have left this object, and only one submission could send them.
    may_be_held = True
    was_submitted = False
    executed_version: SignedRequest | None = None
    appended_action_index: int | None = None  # Of a schedule that the client has added to the caller's actions.
    has_failed = False  # No version has executed or can execute.
    # Returns once the event loop of a BlockingClient has received the request.
    wait_for_submission: Callable[[], None] | None = None

    def __init__(self, request_id: bytes, encoded: bytes, *later_versions: tuple[bytes, bytes]) -> None:
        self._versions = [SignedRequest(request_id, encoded), *map(SignedRequest._make, later_versions)]

    @classmethod
    def from_draft(cls, draft: RequestDraft) -> Self:
        request = cls.__new__(cls)
        request.draft, request.is_exported, request.may_be_held = draft, False, False
        return request

    def __reduce__(self) -> tuple[Any, ...]:
        self.may_be_held = True
        first, *later_versions = self.export_versions()
        return Request, (*first, *(version[:] for version in later_versions))

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Request):
            return NotImplemented
        return self is other or (bool(self.get_versions()) and self.get_versions() == other.get_versions())

    def __repr__(self) -> str:
        return f"<{self.describe_ids()}>"

    @property
    def request_id(self) -> bytes:
        is_submitted = self.was_submitted or self.wait_for_submission is not None
        if is_submitted and self.is_cancel_only():  # It is still signed again until its deadline.
            self._wait_for_first_version()
            return self._sign_if_unsigned()[-1].request_id
        return self._export_version().request_id

    @property
    def encoded(self) -> bytes:
        self.may_be_held = True
        return self._export_version().encoded

    @property
    def expiry_ms(self) -> int:
        if self.draft is not None and not self.get_versions():
            return self.draft.expiry_ms
        return max(version.expiry_ms for version in self.get_versions())

    @property
    def account_key(self) -> bytes:
        """The `owner` of the request, or else its `signer`."""
        if self.draft is not None:
            return self.draft.key.owner or self.draft.key.public_key
        encoded = self._versions[0].encoded
        offset = KEY_BYTES + 1 if encoded[KEY_BYTES] else 0
        return encoded[offset : offset + KEY_BYTES]

    @property
    def actions(self) -> list[Action]:
        """All but the Sequence."""
        if self.draft is not None:
            return ACTION_CODEC.decode_values(self.draft.payload.actions.data)
        return self._versions[0].decode_body()[0].actions

    def is_cancel_only(self) -> bool:
        return (Payload(self.actions) if self.draft is None else self.draft.payload).is_cancel_only

    def get_versions(self) -> list[SignedRequest]:
        """Returns those with all of the actions. Does not export the request."""
        return [self.executed_version] if self.executed_version else vars(self).get("_versions", [])

    def describe_ids(self) -> str:
        request_ids = [version.request_id.hex() for version in self.get_versions()]
        return "request " + (" or ".join(request_ids) or "without a signature")

    def set_first_version(self, version: SignedRequest) -> bool:
        """Returns False if another caller was first. `setdefault` is atomic."""
        return vars(self).setdefault("_versions", [version])[0] is version

    def add_version(self, version: SignedRequest) -> bool:
        """Returns False if the request is exported. The check comes last, so a concurrent export misses no version."""
        self._versions.append(version)
        if self.is_exported:
            self._versions.pop()
            return False
        return True

    def export_versions(self) -> list[SignedRequest]:
        self._sign_if_unsigned()
        self.is_exported = True
        return list(self.get_versions())

    def _sign_if_unsigned(self) -> list[SignedRequest]:
        if self.draft is not None and not self.get_versions():
            self.draft.check_process()
            nonce, sequence = draw_nonce(), Sequence(1, 0) if self.draft.payload.is_ordered else None
            # In the session of `session_nonce`, any later request would supersede its cancels.
            if sequence and self.draft.session_nonce is not None and not self.draft.payload.cancel_scopes:
                nonce, sequence = self.draft.session_nonce, Sequence(self.draft.reserve_number(), 0)
            self.set_first_version(self.draft.sign_payload(nonce, sequence))
        return self.get_versions()

    def _wait_for_first_version(self) -> None:
        if self.wait_for_submission is not None and not self.get_versions():
            self.wait_for_submission()

    def _export_version(self) -> SignedRequest:
        self._wait_for_first_version()
        *earlier_versions, version = self.export_versions()
        # A caller who wrongly concludes that a cancel has expired only repeats it.
        if earlier_versions and not self.has_failed and not self.is_cancel_only():
            raise InvalidInputError(
                f"{self.describe_ids()} has no single id before its outcome; pickle or submit the whole request"
            )
        return version


def check_request(request: Request, chain_id: bytes) -> None:
    """Validators would answer a request of another chain under another id, which no caller waits for."""
    check_type("request", request, Request, "sign_actions")
    if request.draft is not None:
        is_valid = request.draft.chain_id == chain_id
        if not request.get_versions():
            request.draft.check_process()
    else:
        version = request.get_versions()[-1]
        digest = compute_digest(REQUEST_DOMAIN, chain_id + version.encoded[:-SIGNATURE_BYTES])
        is_valid = version.request_id.startswith(digest[:_DIGEST_PREFIX_BYTES])
        is_valid = is_valid and version.decode_body()[0].expiry_ms == version.expiry_ms
    if not is_valid:
        raise InvalidInputError(f"{request.describe_ids()} was not signed for chain_id {chain_id.hex()}")


def sign_drafts(drafts: list[RequestDraft]) -> list[Request]:
    """Returns exported requests of one session, each of which executes only after its predecessor."""
    if not all(draft.payload.is_ordered for draft in drafts):
        raise InvalidInputError("a batch cannot have deposits or oracle prices, which are unordered")
    random_nonce, numbers = draw_nonce(), reserve_batch_numbers(len(drafts))
    requests = list(map(Request.from_draft, drafts))
    has_cancels = any(draft.payload.cancel_scopes for draft in drafts)
    for request, draft, number, after in zip(requests, drafts, numbers, [0, *numbers], strict=False):
        nonce = random_nonce if draft.session_nonce is None or has_cancels else draft.session_nonce
        request.set_first_version(draft.sign_payload(nonce, Sequence(number, after)))
        request.is_exported = True
    return requests


def sign_request(key: Key, chain_id: bytes, actions: list[Action], expiry_ms: int, nonce: int) -> Request:
    """Signs without a connection. The request is unordered, unless the last of `actions` is a Sequence."""
    _check_u64("nonce", nonce)
    sequence = actions[-1] if len(actions) > 1 and isinstance(actions[-1], Sequence) else None
    draft = RequestDraft(key, chain_id, actions[:-1] if sequence else actions, expiry_ms, expiry_ms)
    return Request(*draft.sign_payload(nonce, sequence))


def add_request_note(error: BaseException, request: Request) -> None:
    """`error`, such as a KeyboardInterrupt, has interrupted the wait for `request`."""
    if not isinstance(error, FurrowError):
        error.add_note(f"{request.describe_ids()} may still execute")
