"""Numbers a client's requests, so that the chain rejects each order that a later cancel has overtaken."""

import itertools
import os
import secrets
from collections import Counter
from collections.abc import Sequence

from furrow.actions import Action, CancelAll, PlaceOrder, ReplaceOrder, ScheduleCancelAll, is_cancel_only
from furrow.errors import RequestRefusedError
from furrow.requests import Request

# A session nonce is this byte, a session id of 24 bits and a request number of 32 bits.
SESSION_TAG = 0xC5


class Session:
    """Takes no lock, so any thread and any signal handler can use it."""

    def __init__(self) -> None:
        self._cancel_all_counts: Counter[bytes] = Counter()  # By account key: those that overtook waiting requests.
        self._start_session()

    def _start_session(self) -> None:
        first_nonce = (SESSION_TAG << 56) + (secrets.randbelow(2**24 - 1) << 32) + 2 * secrets.randbits(28)
        self._nonces = itertools.count(first_nonce + 2, 2)
        self._last_signed_nonce = self._last_submitted_nonce = first_nonce
        self._process_id = os.getpid()

    def allocate_nonce(self) -> int:
        """Returns an even nonce above all earlier ones. A forked process gets another session."""
        if self._process_id != os.getpid():
            self._start_session()
        nonce = self._last_signed_nonce = next(self._nonces)
        return nonce

    def allocate_submission_nonce(self, actions: Sequence[Action]) -> int:
        """For a request that is submitted at once. A cancel does not cover orders that are signed but not yet sent."""
        has_unsent_request = self._last_submitted_nonce < self._last_signed_nonce and self._process_id == os.getpid()
        # Equal cancels with this odd nonce and an equal expiry are one request, which would be wrong for schedules.
        if has_unsent_request and is_cancel_only(actions) and ScheduleCancelAll not in map(type, actions):
            return self._last_submitted_nonce + 1
        return self.allocate_nonce()

    def begin_submission(self, request: Request) -> int | None:
        """Call it before `request` waits for capacity. Returns the argument of check_overtaking."""
        nonce = request.nonce
        if nonce % 2 or not 0 < nonce - self._last_submitted_nonce < 2**30:
            return None  # It may have been submitted before, so only the chain can tell its outcome.
        self._last_submitted_nonce = nonce
        return self._cancel_all_counts[request.account_key]

    def record_overtaking(self, request: Request) -> None:
        """`request` is a cancel that does not wait behind the account's earlier requests."""
        if CancelAll in map(type, request.actions):
            self._cancel_all_counts[request.account_key] += 1

    def check_overtaking(self, request: Request, cancel_all_count: int | None) -> RequestRefusedError | None:
        """Returns an error for a request of orders that a cancel-all has overtaken, which the chain would reject."""
        if cancel_all_count in (None, self._cancel_all_counts[request.account_key]):
            return None
        if not all(isinstance(action, PlaceOrder | ReplaceOrder) for action in request.actions):
            return None
        reason = "it waited for max_in_flight_requests, and a later CancelAll was sent first"
        return RequestRefusedError(f"request {request.request_id.hex()}: {reason}", request, "overloaded", 0.0)
