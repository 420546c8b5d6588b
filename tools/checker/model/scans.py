"""The late cancel-alls that have not visited their whole scope."""

from dataclasses import dataclass
from typing import NamedTuple

from .state import Account, Order

ALL_MARKETS = -1
MAX_REQUEST_NUMBER = 2**32 - 1


def list_scope(account: Account, scope: int) -> list[tuple[int, Order]]:
    """Returns the orders with their ascending keys: the order id in a market, and otherwise the client order id."""
    if scope == ALL_MARKETS:
        return sorted(account.orders.items())
    return sorted((order.id, order) for order in account.orders.values() if order.market.index == scope)


def intersect_ranges(first: tuple[int, int], second: tuple[int, int]) -> tuple[int, int]:
    return max(first[0], second[0]), min(first[1], second[1])


class LateCancel(NamedTuple):
    nonce: int
    ordered_nonce: int
    is_signed_by_owner: bool

    def exempts_order(self, order: Order) -> bool:
        is_later = self.nonce < order.ordered_nonce <= self.ordered_nonce
        return is_later and (order.is_signed_by_owner or not self.is_signed_by_owner)


@dataclass(slots=True)
class Scan:
    account: Account
    session: int | None = None
    # The nonce and the ordered nonce of a LateCancel, for the orders up to last_initial_id and for the newer ones.
    initial_range: tuple[int, int] = (0, 0)
    newer_range: tuple[int, int] = (0, 0)
    max_owner_nonce: int = 0
    max_trade_key_nonce: int = 0
    last_initial_id: int = 0
    last_id: int = 0
    last_unconditional_id: int = 0
    last_owner_cancel_id: int = 0
    next_key: int = 0
    is_repeated: bool = False

    def add_cancel(self, cancel: LateCancel, last_order_id: int) -> None:
        cancel_range, max_nonce = (cancel.nonce, cancel.ordered_nonce), cancel.nonce | MAX_REQUEST_NUMBER
        if cancel.is_signed_by_owner:
            self.last_owner_cancel_id, self.max_trade_key_nonce = last_order_id, 0
        if cancel.nonce >> 32 != self.session:
            self.session, self.max_owner_nonce, self.max_trade_key_nonce = cancel.nonce >> 32, 0, 0
            self.last_unconditional_id, self.last_initial_id = self.last_id, last_order_id
            self.initial_range, self.newer_range = cancel_range, (0, max_nonce)
        else:
            is_bound_exceeded = max(self.max_owner_nonce, self.max_trade_key_nonce) > cancel.ordered_nonce
            upper_bound = cancel.ordered_nonce if is_bound_exceeded else max_nonce
            self.initial_range = intersect_ranges(self.initial_range, cancel_range)
            self.newer_range = intersect_ranges(self.newer_range, (cancel.nonce, upper_bound))
        self.last_id, self.is_repeated = last_order_id, self.next_key != 0

    def record_placement(self, order: Order) -> None:
        if order.ordered_nonce >> 32 != self.session:
            return
        if order.is_signed_by_owner:
            self.max_owner_nonce = max(self.max_owner_nonce, order.ordered_nonce)
        else:
            self.max_trade_key_nonce = max(self.max_trade_key_nonce, order.ordered_nonce)

    def covers_order(self, order: Order) -> bool:
        exempt_range = self.initial_range if order.id <= self.last_initial_id else self.newer_range
        cancel = LateCancel(*exempt_range, order.id <= self.last_owner_cancel_id)
        return order.id <= self.last_unconditional_id or (order.id <= self.last_id and not cancel.exempts_order(order))
