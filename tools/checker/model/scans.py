"""The late cancel-alls that have not visited their whole scope."""

from dataclasses import dataclass
from typing import NamedTuple

from .state import Account, Order

ALL_MARKETS = -1


def list_scope(account: Account, scope: int) -> list[tuple[int, Order]]:
    """Returns the orders with their ascending keys: the order id in a market, and otherwise the client order id."""
    if scope == ALL_MARKETS:
        return sorted(account.orders.items())
    return sorted((order.id, order) for order in account.orders.values() if order.market.index == scope)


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
    nonce: int = 0
    ordered_nonce: int = 0
    last_id: int = 0
    last_unconditional_id: int = 0
    last_owner_cancel_id: int = 0
    next_key: int = 0
    is_repeated: bool = False

    def add_cancel(self, cancel: LateCancel, last_order_id: int) -> None:
        if cancel.nonce >> 32 != self.nonce >> 32:
            self.last_unconditional_id, self.nonce, self.ordered_nonce = self.last_id, 0, 0
        self.nonce, self.ordered_nonce = max(self.nonce, cancel.nonce), max(self.ordered_nonce, cancel.ordered_nonce)
        self.last_id, self.is_repeated = last_order_id, self.next_key != 0
        if cancel.is_signed_by_owner:
            self.last_owner_cancel_id = last_order_id

    def covers_order(self, order: Order) -> bool:
        cancel = LateCancel(self.nonce, self.ordered_nonce, order.id <= self.last_owner_cancel_id)
        return order.id <= self.last_unconditional_id or (order.id <= self.last_id and not cancel.exempts_order(order))
