"""Makes a bulk cancel final for earlier orders that its own nonce does not cover, as if it was signed in advance."""

from collections.abc import Iterable

from furrow.actions import Action, CancelAll, CancelAllInMarket, contains_order
from furrow.nonces import get_session_prefix, is_earlier_in_session, make_ordered_nonce, make_unordered_nonce
from furrow.requests import Request, sign_request
from furrow.submission import Submission


class CancelCopier:
    def __init__(self, chain_id: bytes) -> None:
        self._chain_id = chain_id
        self._highest_nonces: dict[int, int] = {}  # By session prefix, since no request was undecided.

    def clear_sessions(self) -> None:
        self._highest_nonces.clear()

    def sign_copies(self, submission: Submission, undecided: Iterable[Submission]) -> list[Request]:
        """Gets every new `submission`. Returns a copy of its bulk cancels for each session with an uncovered order."""
        nonce = make_unordered_nonce(submission.request.nonce)
        covers_all = all(is_earlier_in_session(entry, nonce) for entry in self._highest_nonces.values())
        if submission.request.session_key is not None:
            prefix = get_session_prefix(nonce)
            self._highest_nonces[prefix] = max(nonce, self._highest_nonces.get(prefix, 0))
        # A copy could cancel the orders of `submission` itself.
        if covers_all or contains_order(submission.actions):
            return []
        cancels: list[Action] = [entry for entry in submission.actions if type(entry) in (CancelAll, CancelAllInMarket)]
        orders: dict[int, list[Request]] = {}
        for entry in undecided if cancels else ():
            request = entry.request
            if request.account_key != submission.request.account_key or is_earlier_in_session(request.nonce, nonce):
                continue
            if request.session_key is not None and contains_order(entry.actions):
                orders.setdefault(get_session_prefix(request.nonce), []).append(request)
        return [self._sign_copy(cancels, requests) for requests in orders.values()]

    def _sign_copy(self, cancels: list[Action], orders: list[Request]) -> Request:
        """It expires with the last of `orders`, so either outcome is final for them."""
        nonce = make_ordered_nonce(1 + max(make_unordered_nonce(order.nonce) for order in orders))
        key = orders[-1].session_key
        assert key is not None
        return sign_request(key, self._chain_id, cancels, max(order.expiry_ms for order in orders), nonce)
