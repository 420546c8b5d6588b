"""Makes a bulk cancel final for earlier orders that its own nonce does not cover, as if it was signed in advance."""

import time
from collections.abc import Iterable

from furrow.actions import Action, CancelAll, CancelAllInMarket, CancelOrder, PlaceOrder, contains_order
from furrow.events import RECEIPT_CODEC
from furrow.nonces import get_session_prefix, is_earlier_in_session, make_ordered_nonce, make_unordered_nonce
from furrow.requests import MAX_ACTIONS, Request, Result, sign_request
from furrow.submission import Submission

# Of the cancels of single orders, which can have executed just before their expiry.
MIN_ORDER_CANCEL_LIFETIME_MS = 3000
# The time of a new block can be this far behind this machine's clock.
BLOCK_TIME_MARGIN_S = 1.0


def _find_receipt_position(result: Result) -> tuple[int, int, int]:
    """Returns the height, the page index and the index within the page."""
    return next(
        (result.height, page.page_index, index)
        for page in result.proof.pages
        for index, receipt in enumerate(RECEIPT_CODEC.iterate_values(page.page))
        if receipt.request_id == result.request_id
    )


def _may_have_executed_before_submission(submission: Submission, result: Result) -> bool:
    """True if the request may have been submitted again only to learn its outcome."""
    if result.height <= submission.start_height:
        return True
    submission_time = time.time() - (time.monotonic() - submission.start_time)
    return submission.is_resubmission and result.time_ms / 1000 < submission_time - BLOCK_TIME_MARGIN_S


def _can_execute_after(order: Submission, position: tuple[int, int, int]) -> bool:
    outcome = order.get_outcome()
    return outcome is None or (isinstance(outcome, Result) and _find_receipt_position(outcome) > position)


class CancelCopier:
    def __init__(self, chain_id: bytes) -> None:
        self._chain_id = chain_id
        self._highest_nonces: dict[int, int] = {}  # By session prefix, since no request was undecided.
        # By the request id of a bulk cancel beside orders, and then by client order id.
        self._uncovered_orders: dict[bytes, dict[int, list[Submission]]] = {}

    def clear_sessions(self) -> None:
        self._highest_nonces.clear()

    def sign_copies(self, submission: Submission, undecided: Iterable[Submission]) -> list[Request]:
        """Gets every new `submission`. Returns a copy of its bulk cancels for each session with an uncovered order."""
        nonce = make_unordered_nonce(submission.request.nonce)
        covers_all = all(is_earlier_in_session(entry, nonce) for entry in self._highest_nonces.values())
        if submission.request.session_key is not None:
            prefix = get_session_prefix(nonce)
            self._highest_nonces[prefix] = max(nonce, self._highest_nonces.get(prefix, 0))
        cancels: list[Action] = []
        if not covers_all:
            cancels = [entry for entry in submission.actions if type(entry) in (CancelAll, CancelAllInMarket)]
        orders: dict[int, list[Submission]] = {}
        for entry in undecided if cancels else ():
            request = entry.request
            if request.account_key != submission.request.account_key or is_earlier_in_session(request.nonce, nonce):
                continue
            if entry is not submission and request.session_key is not None and contains_order(entry.actions):
                orders.setdefault(get_session_prefix(request.nonce), []).append(entry)
        if orders and contains_order(submission.actions):  # A copy would cancel these orders too.
            self._record_uncovered_orders(submission, cancels, [entry for group in orders.values() for entry in group])
            orders.clear()
        self._remove_reused_ids(submission)
        return [self._sign_copy(cancels, group) for group in orders.values()]

    def sign_order_cancels(self, submission: Submission, outcome: Result | Exception) -> list[Request]:
        """Gets every ending `submission`. Returns cancels by id for the uncovered orders that it has overtaken."""
        uncovered_orders = self._uncovered_orders.pop(submission.request.request_id, None)
        if not uncovered_orders or not isinstance(outcome, Result):
            return []
        if _may_have_executed_before_submission(submission, outcome):
            return []
        position = _find_receipt_position(outcome)
        orders = {order.index: order for group in uncovered_orders.values() for order in group}
        late_indexes = {index for index, order in orders.items() if _can_execute_after(order, position)}
        sessions: dict[int, list[tuple[int, Submission]]] = {}
        for client_order_id, group in uncovered_orders.items():
            for order in (entry for entry in group if entry.index in late_indexes):
                sessions.setdefault(get_session_prefix(order.request.nonce), []).append((client_order_id, order))
        requests, min_expiry_ms = [], time.time_ns() // 10**6 + MIN_ORDER_CANCEL_LIFETIME_MS
        for entries in sessions.values():
            for start_index in range(0, len(entries), MAX_ACTIONS):
                order_ids, batch = zip(*entries[start_index : start_index + MAX_ACTIONS], strict=True)
                requests.append(self._sign_copy(list(map(CancelOrder, order_ids)), list(batch), min_expiry_ms))
        return requests

    def _record_uncovered_orders(self, submission: Submission, cancels: list[Action], orders: list[Submission]) -> None:
        by_order_id = self._uncovered_orders[submission.request.request_id] = {}
        markets = {getattr(cancel, "market", None) for cancel in cancels}
        for order in orders:
            for action in order.actions:
                if isinstance(action, PlaceOrder) and (None in markets or action.market in markets):
                    by_order_id.setdefault(action.client_order_id, []).append(order)

    def _remove_reused_ids(self, submission: Submission) -> None:
        """A cancel by one of these ids could remove the order of `submission`."""
        for by_order_id in self._uncovered_orders.values():
            for action in submission.actions:
                if isinstance(action, PlaceOrder) and (orders := by_order_id.get(action.client_order_id)):
                    is_same_account = orders[0].request.account_key == submission.request.account_key
                    if is_same_account:
                        del by_order_id[action.client_order_id]

    def _sign_copy(self, cancels: list[Action], orders: list[Submission], min_expiry_ms: int = 0) -> Request:
        """It expires no sooner than the last of `orders`, so either outcome is final for them."""
        requests = [order.request for order in orders]
        nonce = make_ordered_nonce(1 + max(make_unordered_nonce(request.nonce) for request in requests))
        key = requests[-1].session_key
        assert key is not None
        expiry_ms = max(min_expiry_ms, *(request.expiry_ms for request in requests))
        return sign_request(key, self._chain_id, cancels, expiry_ms, nonce)
