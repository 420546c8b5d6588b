"""Numbers a client's requests, so that the chain keeps their order however they arrive."""

import itertools
import math
import os
import secrets
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Sequence
from contextlib import suppress

from furrow.actions import (
    Action,
    CancelAll,
    PlaceOrder,
    ReplaceOrder,
    ScheduleCancelAll,
    contains_cancel,
    is_cancel_only,
)
from furrow.errors import RequestRefusedError
from furrow.nonces import SESSION_TAG, is_ordered_nonce, make_ordered_nonce, make_unordered_nonce
from furrow.requests import Request, RequestDraft, list_client_order_ids

# Of further requests that are signed but not submitted, only the latest expiry is kept.
MAX_UNSENT_REQUESTS = 10_000
# The chain's time can be behind this machine's clock.
EXPIRY_MARGIN_S = 10.0
# Equal cancels that share a nonce differ in their expiry, of which this many are remembered.
MAX_ODD_NONCE_EXPIRIES = 1000


class Session:
    """Takes no lock, so any thread and any signal handler can use it."""

    def __init__(self, chain_id: bytes, retries_refused_orders: bool) -> None:
        self.chain_id = chain_id
        self._retries_refused_orders = retries_refused_orders
        self._cancel_all_counts: Counter[bytes] = Counter()  # By account key: those that overtook waiting requests.
        self._start_session()

    def _start_session(self) -> None:
        first_nonce = (SESSION_TAG << 56) + (secrets.randbelow(2**24 - 1) << 32) + 2 * secrets.randbits(28)
        self._nonces = itertools.count(first_nonce + 2, 2)
        self._first_nonce = self._last_signed_nonce = self._last_submitted_nonce = first_nonce
        self._ordered_schedule_nonce = first_nonce
        self._undecided_cancel_ids: set[bytes] = set()  # Only with `retries_refused_orders`.
        self._undecided_nonces: set[int] = set()  # The even ones, without the ordered tag.
        self._odd_nonce_expiries_ms: deque[int] = deque(maxlen=MAX_ODD_NONCE_EXPIRIES)
        self._max_evicted_expiry_ms = 0
        self._signing_calls: set[object] = set()
        # Expiry times are those of `time.time`, and include EXPIRY_MARGIN_S.
        self._unsent_expiry_times: OrderedDict[int, float] = OrderedDict()  # By nonce.
        self._untracked_expiry_time = -math.inf
        self._process_id = os.getpid()

    def sign_draft(self, draft: RequestDraft, is_submitted_at_once: bool) -> Request:
        """A forked process gets another session."""
        if self._process_id != os.getpid():
            self._start_session()
        actions, expiry_ms = draft.actions, draft.expiry_ms
        has_schedule = ScheduleCancelAll in map(type, actions)
        # A concurrent call that draws a higher nonce finds this one here or in `_unsent_expiry_times`.
        call = object()
        try:
            self._signing_calls.add(call)
            unsent_nonce = self._find_oldest_unsent_nonce()
            can_share_nonce = is_submitted_at_once and expiry_ms > self._max_evicted_expiry_ms
            if unsent_nonce is not None and can_share_nonce and is_cancel_only(actions):
                # This odd nonce covers each undecided order, and as few as possible of those that are not yet sent.
                nonce = max(unsent_nonce - 1, max(self._undecided_nonces, default=0)) | 1
                if has_schedule:  # An unsent schedule may have reached the chain in another way.
                    nonce = max(nonce, self._ordered_schedule_nonce + 1)
                used_expiries_ms = set(self._odd_nonce_expiries_ms)
                expiry_ms = next(entry for entry in itertools.count(expiry_ms) if entry not in used_expiries_ms)
                if len(self._odd_nonce_expiries_ms) == MAX_ODD_NONCE_EXPIRIES:
                    self._max_evicted_expiry_ms = max(self._max_evicted_expiry_ms, self._odd_nonce_expiries_ms[0])
                self._odd_nonce_expiries_ms.append(expiry_ms)
            else:
                nonce = self._allocate_nonce(actions)
                if has_schedule and is_ordered_nonce(nonce):
                    self._ordered_schedule_nonce = make_unordered_nonce(nonce)
            request = draft.sign_body(self.chain_id, expiry_ms, nonce)
            self._unsent_expiry_times[nonce] = expiry_ms / 1000 + EXPIRY_MARGIN_S
        finally:
            self._signing_calls.discard(call)
        return request

    def _allocate_nonce(self, actions: Sequence[Action]) -> int:
        """It is ordered only if each request with a lower nonce has been submitted or has expired."""
        nonce = self._last_signed_nonce = next(self._nonces)
        if len(self._signing_calls) > 1 or self._unsent_expiry_times or time.time() < self._untracked_expiry_time:
            return nonce
        return make_ordered_nonce(nonce) if self._needs_ordering(actions) else nonce

    def _find_oldest_unsent_nonce(self) -> int | None:
        """Also removes the entries that have expired or exceed MAX_UNSENT_REQUESTS."""
        with suppress(StopIteration, RuntimeError):  # Another thread has changed the entries.
            while self._unsent_expiry_times:
                nonce, expiry_time = next(iter(self._unsent_expiry_times.items()))
                if expiry_time > time.time() and len(self._unsent_expiry_times) < MAX_UNSENT_REQUESTS:
                    return make_unordered_nonce(nonce)
                self._untracked_expiry_time = max(self._untracked_expiry_time, expiry_time)
                self._unsent_expiry_times.pop(nonce, None)
        return None

    def _needs_ordering(self, actions: Sequence[Action]) -> bool:
        order_ids = list_client_order_ids(actions)
        if order_ids is None or contains_cancel(actions):
            return True
        # An ordered request ends the retries of the orders that it overtakes, even if they name other orders.
        return bool(order_ids) and (not self._retries_refused_orders or bool(self._undecided_cancel_ids))

    def begin_submission(self, request: Request) -> int | None:
        """Call it before `request` waits for capacity. Returns the argument of check_overtaking."""
        nonce = make_unordered_nonce(request.nonce)
        if self._retries_refused_orders and contains_cancel(request.actions):
            self._undecided_cancel_ids.add(request.request_id)
        if nonce % 2 == 0 and self._first_nonce < nonce < self._last_signed_nonce + 2**20:
            self._undecided_nonces.add(nonce)
        if nonce % 2 or not 0 < nonce - self._last_submitted_nonce < 2**30:
            return None  # It may have been submitted before, so only the chain can tell its outcome.
        self._last_submitted_nonce = nonce
        return self._cancel_all_counts[request.account_key]

    def end_submission(self, request: Request) -> None:
        """Call it once no later submission can overtake `request` within the client."""
        self._unsent_expiry_times.pop(request.nonce, None)

    def record_outcome(self, request: Request) -> None:
        self._undecided_cancel_ids.discard(request.request_id)
        self._undecided_nonces.discard(make_unordered_nonce(request.nonce))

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
        self.end_submission(request)
        self.record_outcome(request)
        reason = "it waited for max_in_flight_requests, and a later CancelAll was sent first"
        return RequestRefusedError(f"request {request.request_id.hex()}: {reason}", request, "overloaded", 0.0)
