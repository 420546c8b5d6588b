"""What an account's position and equity allow its resting orders."""

from collections.abc import Container
from dataclasses import replace

from .book import MAX_CLOSING_ORDER_COUNT, Book, describe_order
from .state import EVENT, SIGNS, Account, Market, Order


class Resting(Book):
    def can_reserve_margin(self, order: Order, old: Order | None, uses_position_margin: bool = True) -> bool:
        """`old` is the resting order that `order` replaces."""
        account, market = order.account, order.market
        required = account.order_margin + order.get_margin() - (old.get_margin() if old else 0)
        closed_size = -SIGNS[order.side] * account.get_reducible(market, order.side) if uses_position_margin else 0
        released, _ = self.valuator.get_margins(market.index, closed_size, account.leverage_limits.get(market.index, 0))
        return not order.get_margin() or (
            required < 2**63 and self.valuator.has_free_equity(account, required - released)
        )

    def fit_resting_order(self, order: Order, old: Order | None, omitted_ids: Container[int] = ()) -> str | None:
        """Sets the closing lots or lowers the quantity. Returns the name of a RejectReason if it may not rest."""
        order.closing_lots = 0
        is_ordinary = not order.is_reduce_only and not self.is_too_small(order.price, order.open_quantity)
        if is_ordinary and self.can_reserve_margin(order, old, False):
            return None
        others = self.list_closing_orders(order.account, order.market)
        others = [other for other in others if other is not old and other.id not in omitted_ids]
        is_full, reducible = (
            len(others) >= MAX_CLOSING_ORDER_COUNT,
            order.account.get_reducible(order.market, order.side),
        )
        others = [other for other in others if other.side == order.side]
        if order.is_reduce_only:
            ahead = (other for other in others if SIGNS[order.side] * (other.price - order.price) >= 0)
            available = reducible - sum(other.open_quantity for other in ahead if other.is_reduce_only)
            if available <= 0:
                return "reduce_only_would_increase"
            if is_full:
                return "account_order_limit"
            lots = order.open_quantity = min(order.open_quantity, available)
        else:
            available = 0 if is_full else max(0, reducible - sum(other.closing_lots for other in others))
            lots = order.closing_lots = min(order.open_quantity, available)
        if self.is_too_small(order.price, order.open_quantity) and not lots == order.open_quantity == reducible:
            return "below_min_notional"
        return None if self.can_reserve_margin(order, old) else "insufficient_margin"

    def try_reduce_order(self, order: Order, quantity: int) -> bool:
        closing_lots = min(order.closing_lots, quantity)
        if self.is_too_small(order.price, quantity):
            if self.fit_resting_order(reduced := replace(order, open_quantity=quantity), order):
                return False
            closing_lots = reduced.closing_lots
        self.set_lots(order, quantity, closing_lots)
        return True

    def limit_closing_order(self, order: Order, lots: int, reducible: int) -> str | None:
        """Leaves `order` only `lots` of the position, or returns the reason to cancel it."""
        if order.is_reduce_only:
            if lots == 0 or (lots < reducible and self.is_too_small(order.price, lots)):
                return "reduce_only"
            self.events.append((EVENT["OrderReduced"], *describe_order(order), order.open_quantity - lots, lots))
            order.open_quantity = lots
            return None
        if self.is_too_small(order.price, order.open_quantity):
            return "below_min_notional"
        if not self.can_reserve_margin(replace(order, closing_lots=lots), order):
            return "insufficient_margin"
        self.set_lots(order, order.open_quantity, lots)
        return None

    def review_closing_orders(self, account: Account, market: Market) -> None:
        kept_lots = [0, 0]  # By is_reduce_only.
        for order in sorted(
            self.list_closing_orders(account, market), key=lambda order: -SIGNS[order.side] * order.price
        ):
            reducible = account.get_reducible(market, order.side)
            old_lots = order.open_quantity if order.is_reduce_only else order.closing_lots
            lots = min(old_lots, max(0, reducible - kept_lots[order.is_reduce_only]))
            if lots < old_lots and (reason := self.limit_closing_order(order, lots, reducible)):
                self.cancel_open_order(order, reason)
            else:
                kept_lots[order.is_reduce_only] += lots
