"""A request that gets its nonce and signature as late as possible, so that the nonce gives its order of submission."""

import os
from collections.abc import Sequence
from typing import Any
from weakref import WeakValueDictionary

from furrow.actions import Action
from furrow.keys import Key
from furrow.nonces import SESSION_TAG
from furrow.requests import REQUEST_BODY_CODEC, Request, RequestDraft, check_request
from furrow.session import Session


class DeferredRequest(Request):
    """It is signed once: at its submission, at the first read of `request_id` or `encoded`, or before a fork."""

    def __init__(self, session: Session, key: Key, actions: Sequence[Action], expiry_ms: int) -> None:
        self._draft = RequestDraft(key, actions, expiry_ms, SESSION_TAG << 56)
        self._session = session
        self.may_be_held, self.session_key = False, key
        _unsigned_requests[id(self)] = self

    def __getattr__(self, name: str) -> Any:
        if name not in ("request_id", "encoded"):
            raise AttributeError(f"a Request has no attribute {name!r}")
        self._sign_draft(self._session, is_submitted_at_once=False)
        return vars(self)[name]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Request) and (self.request_id, self.encoded) == (other.request_id, other.encoded)

    @property
    def expiry_ms(self) -> int:
        return super().expiry_ms if self._is_signed() else self._draft.expiry_ms

    @property
    def account_key(self) -> bytes:
        return self._draft.key.owner or self._draft.key.public_key

    @property
    def actions(self) -> list[Action]:
        return REQUEST_BODY_CODEC.decode_value(self._draft.body).actions

    def _is_signed(self) -> bool:
        return "request_id" in vars(self)

    def _sign_draft(self, session: Session, is_submitted_at_once: bool) -> None:
        candidate = session.sign_draft(self._draft, is_submitted_at_once)
        # `setdefault` is atomic, so concurrent threads and signal handlers expose only one of their candidates.
        signed = vars(self).setdefault("_signed_request", candidate)
        if signed is not candidate:
            session.end_submission(candidate)
        vars(self).update(nonce=signed.nonce, encoded=signed.encoded, request_id=signed.request_id)
        _unsigned_requests.pop(id(self), None)


_unsigned_requests: WeakValueDictionary[int, DeferredRequest] = WeakValueDictionary()


def prepare_submission(request: Request, session: Session) -> None:
    """Signs `request` in `session` if it is still unsigned. Raises InvalidInputError unless it is for that chain."""
    if (
        isinstance(request, DeferredRequest)
        and request._session.chain_id == session.chain_id
        and not request._is_signed()
    ):
        request._sign_draft(session, is_submitted_at_once=True)
    else:
        check_request(request, session.chain_id)


def _sign_all_requests() -> None:
    """Two processes would sign one request with different nonces, and both versions could execute."""
    for reference in _unsigned_requests.valuerefs():
        if (request := reference()) is not None:
            request._sign_draft(request._session, is_submitted_at_once=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_sign_all_requests)
