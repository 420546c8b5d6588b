"""Resting orders and cancels. An action's method returns the name of its RejectReason, or None on success."""

from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Iterator
from heapq import heappop, heappush, nsmallest
from itertools import takewhile

from ..codec import Record
from .state import CANCEL_REASON, EVENT, SIGNS, Account, Event, Market, Order
from .work import Work

MAX_TIME_MS = 2**47
CANCELS_PER_TURN = 128
ALL_MARKETS = -1  # The scope of a cancel-all. Any other scope is the index of a market.
MAX_CLOSING_ORDER_COUNT = 32
DETACH_POOL_COUNT = 50_000


def describe_order(order: Order) -> Event:
    account = order.account
    account.sequence += 1
    return account.id, account.sequence, order.id, order.client_order_id, order.market.index, order.side, order.price


class Book(Work):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.orders: dict[int, Order] = {}  # By id.
        self.last_order_id = 0
        self.cancel_budget = 0
        self.cancel_cursor = 0
        self.detach_counts: Counter[int | None] = Counter()  # Of this block, by market. None stands for the pool.
        self.cancelled_orders: dict[int, dict[int, set[Order]]] = {}  # By account id and scope.
        self.closing_orders: dict[tuple[int, int], list[Order]] = {}  # The live ones, by account id and market.
        # Heaps, whose obsolete entries are dropped when they reach the top.
        self.order_expiries: list[tuple[int, int]] = []
        self.cancel_all_deadlines: list[tuple[int, int, int, Account]] = []

    def is_schedule_due(self, account: Account) -> bool:
        return 0 < account.cancel_all_deadline_ms <= self.now_ms

    def is_expired(self, order: Order) -> bool:
        return 0 < order.good_till_ms <= self.now_ms

    def is_too_small(self, price: int, quantity: int) -> bool:
        return price * quantity < self.min_notional

    def is_valid_deadline(self, deadline_ms: int) -> bool:
        return deadline_ms == 0 or self.now_ms < deadline_ms <= MAX_TIME_MS

    def reserve_lots(self, order: Order) -> None:
        order.account.order_margin += order.get_margin()
        if order.is_reduce_only or order.closing_lots:
            orders = self.closing_orders.setdefault((order.account.id, order.market.index), [])
            insort(orders, order, key=lambda other: other.id)

    def release_lots(self, order: Order) -> None:
        order.account.order_margin -= order.get_margin()
        if order.is_reduce_only or order.closing_lots:
            self.closing_orders[order.account.id, order.market.index].remove(order)

    def set_lots(self, order: Order, open_quantity: int, closing_lots: int) -> None:
        self.release_lots(order)
        order.open_quantity, order.closing_lots = open_quantity, closing_lots
        self.reserve_lots(order)

    def insert_order(self, order: Order) -> None:
        market, key = order.market, SIGNS[order.side] * order.price
        level = market.levels.get(key)
        if level is None:
            level = market.levels[key] = {}
            insort(market.level_keys[order.side], key)
        level[order.id] = self.orders[order.id] = order.account.orders[order.client_order_id] = order
        order.account.live_order_count += 1
        self.reserve_lots(order)
        if order.good_till_ms:
            heappush(self.order_expiries, (order.good_till_ms, order.id))

    def set_cancel_scope(self, order: Order, scope: int | None) -> None:
        """Takes `order` from the live orders or from its scope, and adds it to `scope` unless that is None."""
        account = order.account
        if order.cancel_scope is None:
            account.live_order_count -= 1
            self.release_lots(order)
        else:
            scopes = self.cancelled_orders[account.id]
            scopes[order.cancel_scope].remove(order)
            if not scopes[order.cancel_scope]:
                del scopes[order.cancel_scope]
            if not scopes:
                del self.cancelled_orders[account.id]
        order.cancel_scope = scope
        if scope is not None:
            self.cancelled_orders.setdefault(account.id, {}).setdefault(scope, set()).add(order)

    def remove_order(self, order: Order) -> None:
        market, key = order.market, SIGNS[order.side] * order.price
        level = market.levels[key]
        del level[order.id], self.orders[order.id], order.account.orders[order.client_order_id]
        self.set_cancel_scope(order, None)
        if not level:
            keys = market.level_keys[order.side]
            del market.levels[key], keys[bisect_left(keys, key)]

    def cancel_open_order(self, order: Order, reason: str, action_index: int | None = None) -> None:
        self.remove_order(order)
        start = (EVENT["OrderCancelled"], 0) if action_index is None else (EVENT["OrderCancelled"], 1, action_index)
        self.events.append(start + describe_order(order) + (order.open_quantity, CANCEL_REASON[reason]))

    def list_closing_orders(self, account: Account, market: Market) -> list[Order]:
        return list(self.closing_orders.get((account.id, market.index), ()))[:MAX_CLOSING_ORDER_COUNT]

    def check_fillable(self, order: Order) -> str | None:
        if self.is_schedule_due(order.account) or order.cancel_scope is not None:
            return "cancel_all"
        if self.is_expired(order):
            return "expired"
        if order.is_reduce_only and order.account.get_reducible(order.market, order.side) == 0:
            return "reduce_only"
        return None

    def is_skipped(self, order: Order) -> bool:
        return self.check_fillable(order) in ("cancel_all", "expired")

    def iterate_attached_orders(self, market: Market, side: int, price: int) -> Iterator[Order]:
        """Yields the orders that `price` on `side` crosses, by priority, except for the detached ones."""
        for key in reversed(market.level_keys[1 - side]):
            if key < -SIGNS[side] * price:
                return
            yield from (order for order in market.levels[key].values() if not order.is_detached)

    def try_detach_order(self, order: Order) -> bool:
        has_share = self.detach_counts[order.market.index] * len(self.markets) < DETACH_POOL_COUNT
        if self.is_skipped(order) and (
            has_share or self.detach_counts[None] < DETACH_POOL_COUNT or self.rules_version < 6
        ):
            self.detach_counts[order.market.index if has_share else None] += 1
            order.is_detached = True
        return order.is_detached

    def crosses_book(self, market: Market, side: int, price: int) -> bool:
        return not all(map(self.try_detach_order, self.iterate_attached_orders(market, side, price)))

    def iterate_makers(self, market: Market, side: int, price: int) -> Iterator[Order]:
        """Detaches the skipped orders on its way, and ends at one that the budget leaves in the book."""
        orders = (
            order for order in self.iterate_attached_orders(market, side, price) if not self.try_detach_order(order)
        )
        return takewhile(lambda order: not self.is_skipped(order), orders)

    def is_blocked(self, market: Market, side: int, price: int) -> bool:
        """Returns whether the first crossed order is a skipped one that the budget leaves in the book."""
        return not self.find_maker(market, side, price) and self.crosses_book(market, side, price)

    def find_maker(self, market: Market, side: int, price: int) -> Order | None:
        return next(self.iterate_makers(market, side, price), None)

    def remove_skipped_orders(self, market: Market, side: int, price: int, max_count: int) -> int:
        """Returns the number of removed orders, which is 0 while `price` crosses an order that is not skipped."""
        count = 0
        if not self.crosses_book(market, side, price):
            while count < max_count and market.is_crossed_by(side, price):
                order = market.get_best_order(1 - side)
                self.cancel_open_order(order, self.check_fillable(order) or "")
                count += 1
        return count

    def cancel_order(self, account: Account, action_index: int, client_order_id: int) -> str | None:
        order = account.orders.get(client_order_id)
        return self.cancel_order_by_id(account, action_index, order.id) if order else "unknown_order"

    def cancel_order_by_id(self, account: Account, action_index: int, order_id: int) -> str | None:
        order = self.orders.get(order_id)
        if order is None or order.account is not account:
            return "unknown_order"
        self.cancel_open_order(order, "requested", action_index)
        return None

    def mark_all_orders(self, account: Account) -> None:
        for order in account.orders.values():
            if order.cancel_scope != ALL_MARKETS:
                self.set_cancel_scope(order, ALL_MARKETS)

    def select_next_account(self) -> int:
        """Returns the id of the next account with cancelled orders, in cyclic order."""
        _, account_id = min((key < self.cancel_cursor, key) for key in self.cancelled_orders)
        self.cancel_cursor = account_id + 1
        return account_id

    def remove_cancelled_orders(self, account_id: int, reason: str, max_count: int) -> int:
        """Returns the number of removed orders, which are all of the account's first scope."""
        if not (scopes := self.cancelled_orders.get(account_id)):
            return 0
        orders = nsmallest(max_count, scopes[min(scopes)], key=lambda order: order.id)
        for order in orders:
            self.cancel_open_order(order, reason)
        return len(orders)

    def cancel_all_in_market(self, account: Account, action_index: int, market_index: int) -> str | None:
        if market_index >= len(self.markets):
            return "unknown_market"
        orders = [order for order in account.orders.values() if order.market.index == market_index]
        orders.sort(key=lambda order: order.id)
        count = min(len(orders), self.compute_work_limit(self.cancel_pool, account))
        for order in orders[:count]:
            self.cancel_open_order(order, "cancel_all")
        self.charge_work(self.cancel_pool, account, count)
        remaining_orders = [order for order in orders[count:] if order.cancel_scope != ALL_MARKETS]
        for order in remaining_orders:
            self.set_cancel_scope(order, market_index)
        fields = (*account.stamp_event(), market_index, len(remaining_orders))
        self.events.append((EVENT["CancelAllInMarketAccepted"], action_index, *fields))
        return None

    def cancel_all(self, account: Account, action_index: int) -> None:
        self.mark_all_orders(account)
        work_limit = self.compute_work_limit(self.cancel_pool, account)
        self.charge_work(self.cancel_pool, account, self.remove_cancelled_orders(account.id, "cancel_all", work_limit))
        self.events.append((EVENT["CancelAllAccepted"], action_index, *account.stamp_event(), len(account.orders)))

    def schedule_cancel_all(self, account: Account, action_index: int, deadline_ms: int) -> str | None:
        if not self.is_valid_deadline(deadline_ms):
            return "invalid_time"
        account.cancel_all_deadline_ms = deadline_ms
        if deadline_ms:
            heappush(self.cancel_all_deadlines, (deadline_ms, account.id, account.sequence, account))
        self.events.append((EVENT["CancelAllScheduled"], action_index, *account.stamp_event(), deadline_ms))
        return None

    def apply_due_schedule(self, account: Account) -> int:
        """Returns the further units of the cancel budget that it takes."""
        if self.is_schedule_due(account):
            account.cancel_all_deadline_ms = 0
            self.mark_all_orders(account)
        return 0

    def run_timed_cancels(self) -> None:
        while self.cancel_budget and self.cancel_all_deadlines and self.cancel_all_deadlines[0][0] <= self.now_ms:
            deadline_ms, _, _, account = heappop(self.cancel_all_deadlines)
            if account.cancel_all_deadline_ms == deadline_ms:
                self.cancel_budget -= 1
                self.cancel_budget = max(0, self.cancel_budget - self.apply_due_schedule(account))
        while self.cancel_budget and self.order_expiries and self.order_expiries[0][0] <= self.now_ms:
            if order := self.orders.get(heappop(self.order_expiries)[1]):
                self.cancel_open_order(order, "expired")
                self.cancel_budget -= 1
        while self.cancel_budget and self.cancelled_orders:
            max_count = min(CANCELS_PER_TURN, self.cancel_budget)
            self.cancel_budget -= self.remove_cancelled_orders(self.select_next_account(), "cancel_all", max_count)
