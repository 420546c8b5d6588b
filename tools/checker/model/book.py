"""Resting orders and cancels. An action's method returns the name of its RejectReason, or None on success."""

from bisect import bisect_left, insort
from collections.abc import Collection
from heapq import heappop, heappush, nsmallest

from ..codec import Record
from .barriers import RESERVED_BARRIER_COUNT, Barriers, get_order_scope
from .scans import ALL_MARKETS, LateCancel, Scan, list_scope
from .state import CANCEL_REASON, EVENT, SIGNS, Account, Event, Market, Order
from .work import Work

MAX_TIME_MS = 2**47
CANCELS_PER_TURN = 128
ORDERS_PER_SCAN_ACTION = 16
VISITS_PER_ACTION = 32
MAX_REDUCE_ONLY_ORDER_COUNT = 32


def describe_order(order: Order) -> Event:
    account = order.account
    account.sequence += 1
    return account.id, account.sequence, order.id, order.client_order_id, order.market.index, order.side, order.price


class Book(Barriers, Work):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.orders: dict[int, Order] = {}  # By id.
        self.last_order_id = 0
        self.request_expiry_ms = 0
        self.cancel_budget = 0
        self.record_budget = 0
        self.cancel_cursor = self.market_cancel_cursor = 0
        self.covered_ids: dict[tuple[int, int], set[int]] = {}  # By account id and market.
        self.scans: dict[tuple[int, int], Scan] = {}  # By account id and market, or ALL_MARKETS.
        self.scan_cursor = 0
        self.scope_cursors: dict[int, int] = {}  # By account id.
        self.reduce_only_orders: dict[tuple[int, int], list[Order]] = {}  # By account id and market.
        self.unfinished_cancel_alls: dict[int, Account] = {}  # By account id.
        self.recorded_cancels: dict[tuple[Account, int], tuple[int, int]] = {}  # The expiry and a serial number.
        self.last_serial_number = 0
        # Heaps, whose obsolete entries are dropped when they reach the top.
        self.order_expiries: list[tuple[int, int]] = []
        self.cancel_all_deadlines: list[tuple[int, int, int, Account]] = []
        self.recorded_cancel_expiries: list[tuple[int, int, tuple[Account, int]]] = []

    def is_cancelling(self, account: Account) -> bool:
        return account.has_unfinished_cancel_all or 0 < account.cancel_all_deadline_ms <= self.now_ms

    def is_expired(self, order: Order) -> bool:
        return 0 < order.good_till_ms <= self.now_ms

    def is_too_small(self, price: int, quantity: int) -> bool:
        return price * quantity < self.min_notional

    def is_valid_deadline(self, deadline_ms: int) -> bool:
        return deadline_ms == 0 or self.now_ms < deadline_ms <= MAX_TIME_MS

    def compute_cancel_capital(self, account: Account) -> int:
        barrier_count, shared_count = self.get_barrier_counts(account, True)
        return self.equity_per_order * max(
            0 if self.has_free_records(len(self.recorded_cancels)) else account.recorded_cancel_count,
            0 if self.has_free_records(shared_count) else barrier_count - RESERVED_BARRIER_COUNT,
        )

    def list_scans(self, order: Order) -> list[Scan]:
        scopes = (ALL_MARKETS, order.market.index) if self.scans else ()
        return [scan for scope in scopes if (scan := self.scans.get((order.account.id, scope)))]

    def insert_order(self, order: Order) -> None:
        for scan in self.list_scans(order):
            scan.record_placement(order)
        market, key = order.market, SIGNS[order.side] * order.price
        level = market.levels.get(key)
        if level is None:
            level = market.levels[key] = {}
            insort(market.level_keys[order.side], key)
        level[order.id] = self.orders[order.id] = order.account.orders[order.client_order_id] = order
        order.account.order_margin += order.open_quantity * order.margin_per_lot
        if order.is_reduce_only:
            self.reduce_only_orders.setdefault((order.account.id, market.index), []).append(order)
        if order.good_till_ms:
            heappush(self.order_expiries, (order.good_till_ms, order.id))

    def remove_order(self, order: Order) -> None:
        market, key = order.market, SIGNS[order.side] * order.price
        level = market.levels[key]
        del level[order.id], self.orders[order.id], order.account.orders[order.client_order_id]
        order.account.order_margin -= order.open_quantity * order.margin_per_lot
        if order.is_reduce_only:
            self.reduce_only_orders[order.account.id, market.index].remove(order)
        if order.is_covered:
            self.covered_ids[order.account.id, market.index].remove(order.id)
            if not self.covered_ids[order.account.id, market.index]:
                del self.covered_ids[order.account.id, market.index]
        if not level:
            keys = market.level_keys[order.side]
            del market.levels[key], keys[bisect_left(keys, key)]

    def cancel_open_order(self, order: Order, reason: str, action_index: int | None = None) -> None:
        self.remove_order(order)
        start = (EVENT["OrderCancelled"], 0) if action_index is None else (EVENT["OrderCancelled"], 1, action_index)
        self.events.append(start + describe_order(order) + (order.open_quantity, CANCEL_REASON[reason]))

    def list_reduce_only_orders(self, account: Account, market: Market) -> list[Order]:
        return list(self.reduce_only_orders.get((account.id, market.index), ()))[:MAX_REDUCE_ONLY_ORDER_COUNT]

    def is_covered(self, order: Order) -> bool:
        if order.is_covered or not self.scans:
            return order.is_covered
        return any(scan.covers_order(order) for scan in self.list_scans(order))

    def check_fillable(self, order: Order) -> str | None:
        if self.is_cancelling(order.account) or self.is_covered(order):
            return "cancel_all"
        if self.is_expired(order):
            return "expired"
        if order.is_reduce_only and order.account.get_reducible(order.market, order.side) == 0:
            return "reduce_only"
        return None

    def check_order_limits(self, account_count: int, exchange_count: int) -> str | None:
        if account_count >= self.limits["max_orders_per_account"]:
            return "account_order_limit"
        return "exchange_order_limit" if exchange_count >= self.limits["max_orders"] else None

    def cancel_order(self, account: Account, action_index: int, client_order_id: int) -> str | None:
        order = account.orders.get(client_order_id)
        if order and not self.is_covered(order):
            return self.cancel_order_by_id(account, action_index, order.id)
        counts = account.recorded_cancel_count, len(self.recorded_cancels)
        if (
            reason := self.check_order_limits(*counts)
            if self.can_back_record(account, *counts)
            else "account_order_limit"
        ):
            return self.cancel_order_by_id(account, action_index, order.id) if order else reason
        if order:
            self.cancel_open_order(order, "cancel_all")
        key = (account, client_order_id)
        expiry_ms = min(self.request_expiry_ms, MAX_TIME_MS)
        if key in self.recorded_cancels:
            expiry_ms = max(expiry_ms, self.recorded_cancels[key][0])
        else:
            account.recorded_cancel_count += 1
        self.add_barrier(account, get_order_scope(client_order_id))
        self.last_serial_number += 1
        self.recorded_cancels[key] = (expiry_ms, self.last_serial_number)
        heappush(self.recorded_cancel_expiries, (expiry_ms, self.last_serial_number, key))
        self.events.append((EVENT["CancelRecorded"], action_index, *account.stamp_event(), client_order_id, expiry_ms))
        return None

    def cancel_order_by_id(self, account: Account, action_index: int, order_id: int) -> str | None:
        order = self.orders.get(order_id)
        if order is None or order.account is not account:
            return "unknown_order"
        self.add_barrier(account, get_order_scope(order.client_order_id))
        self.cancel_open_order(order, "requested", action_index)
        return None

    def set_unfinished_cancel_all(self, account: Account, is_unfinished: bool) -> None:
        account.has_unfinished_cancel_all = is_unfinished
        if is_unfinished:
            self.unfinished_cancel_alls[account.id] = account
        else:
            self.unfinished_cancel_alls.pop(account.id, None)

    def cancel_first_orders(self, account: Account, reason: str, max_count: int) -> int:
        """Returns the number of cancelled orders."""
        client_order_ids = nsmallest(max_count, account.orders)
        for client_order_id in client_order_ids:
            self.cancel_open_order(account.orders[client_order_id], reason)
        self.set_unfinished_cancel_all(account, bool(account.orders))
        return len(client_order_ids)

    def make_late_cancel(self) -> LateCancel:
        return LateCancel(self.request_nonce, self.ordered_nonce, self.is_signed_by_owner)

    def is_later_order(self, order: Order) -> bool:
        return self.is_ordered and self.make_late_cancel().exempts_order(order)

    def is_redundant_cancel(self, orders: Collection[Order]) -> bool:
        return len(orders) < VISITS_PER_ACTION and all(
            order.has_paid_cancel and self.is_later_order(order) for order in orders
        )

    def try_pay_for_late_cancel(self, account: Account, exempt_orders: list[Order]) -> bool:
        for order in exempt_orders:
            if not order.has_paid_cancel:
                order.has_paid_cancel = True
                return True
        return len(exempt_orders) < VISITS_PER_ACTION or self.charge_actions(account, 1)

    def try_cancel_earlier_orders(self, account: Account, scope: int, max_count: int) -> int | None:
        """Returns an upper bound on those that await their removal, or None if the cancel covers its whole scope."""
        if not self.is_ordered or not self.is_late() or self.is_cancelling(account):
            return None
        exempt_orders: list[Order] = []
        earlier_orders: list[Order] = []
        needs_scan = False
        for _, order in list_scope(account, scope):
            if needs_scan := len(exempt_orders) == VISITS_PER_ACTION or len(earlier_orders) == max_count:
                break
            is_exempt = self.is_later_order(order) and not self.is_covered(order) and not self.is_expired(order)
            (exempt_orders if is_exempt else earlier_orders).append(order)
        if needs_scan and len(self.scans) == self.limits["max_orders"]:
            return None
        if not earlier_orders and not self.try_pay_for_late_cancel(account, exempt_orders):
            return None
        for order in sorted(earlier_orders, key=lambda order: order.client_order_id):
            self.cancel_open_order(order, "cancel_all")
        self.charge_work(self.cancel_pool, account, len(earlier_orders))
        if not needs_scan:
            return 0
        self.scans.setdefault((account.id, scope), Scan(account)).add_cancel(
            self.make_late_cancel(), self.last_order_id
        )
        return len(account.orders) - len(exempt_orders)

    def mark_order(self, order: Order) -> None:
        order.is_covered = True
        self.covered_ids.setdefault((order.account.id, order.market.index), set()).add(order.id)

    def cancel_in_bulk(self, account: Account, reason: str) -> None:
        free_count = self.limits["max_matches_per_order"]
        work_limit = self.compute_work_limit(self.cancel_pool, account)
        max_count = min(free_count + self.cancel_budget, work_limit)
        cancelled_count = self.cancel_first_orders(account, reason, max_count)
        self.charge_work(self.cancel_pool, account, cancelled_count)
        self.cancel_budget -= min(self.cancel_budget, max(0, cancelled_count - free_count))

    def cancel_covered_orders(self, key: tuple[int, int], max_count: int) -> int:
        orders = [self.orders[order_id] for order_id in nsmallest(max_count, self.covered_ids.get(key, ()))]
        for order in sorted(orders, key=lambda order: order.client_order_id):
            self.cancel_open_order(order, "cancel_all")
        return len(orders)

    def cover_orders(self, account: Account, market_index: int, orders: list[Order]) -> int:
        """Returns how many of them await their removal."""
        max_count = min(self.max_steps, self.compute_work_limit(self.cancel_pool, account))
        if (count := self.try_cancel_earlier_orders(account, market_index, max_count)) is not None:
            return count
        for order in orders:
            self.mark_order(order)
        count = self.cancel_covered_orders((account.id, market_index), max_count)
        self.charge_work(self.cancel_pool, account, count)
        return len(orders) - count

    def cancel_all_in_market(self, account: Account, action_index: int, market_index: int) -> str | None:
        if market_index >= len(self.markets):
            return "unknown_market"
        orders = [order for order in account.orders.values() if order.market.index == market_index]
        if self.is_version3:
            if (cost := len(account.orders) // ORDERS_PER_SCAN_ACTION) and not self.charge_actions(account, cost):
                return "rate_limited"
            count = min(len(orders), self.max_steps)
            for order in nsmallest(count, orders, key=lambda order: order.client_order_id):
                self.cancel_open_order(order, "cancel_all")
            remaining_count = len(orders) - count
        else:
            remaining_count = self.cover_orders(account, market_index, orders)
            self.add_barrier(account, market_index)
        fields = (*account.stamp_event(), market_index, remaining_count)
        self.events.append((EVENT["CancelAllInMarketAccepted"], action_index, *fields))
        return None

    def cancel_all(self, account: Account, action_index: int) -> None:
        work_limit = self.compute_work_limit(self.cancel_pool, account)
        remaining_count = self.try_cancel_earlier_orders(account, ALL_MARKETS, work_limit)
        if account.cancel_all_deadline_ms <= self.now_ms:
            account.cancel_all_deadline_ms = 0
        if remaining_count is None:
            self.cancel_in_bulk(account, "cancel_all")
            remaining_count = len(account.orders)
        self.add_barrier(account, None)
        self.events.append((EVENT["CancelAllAccepted"], action_index, *account.stamp_event(), remaining_count))

    def schedule_cancel_all(self, account: Account, action_index: int, deadline_ms: int) -> str | None:
        if not self.is_valid_deadline(deadline_ms):
            return "invalid_time"
        if self.request_nonce < self.schedule_nonce:
            return "already_cancelled"
        if self.is_cancelling(account):
            return "cancel_all_in_progress"
        account.cancel_all_deadline_ms = deadline_ms
        if deadline_ms:
            heappush(self.cancel_all_deadlines, (deadline_ms, account.id, account.sequence, account))
        self.events.append((EVENT["CancelAllScheduled"], action_index, *account.stamp_event(), deadline_ms))
        return None

    def run_cancel_alls(self) -> None:
        while self.cancel_budget and self.cancel_all_deadlines and self.cancel_all_deadlines[0][0] <= self.now_ms:
            deadline_ms, _, _, account = heappop(self.cancel_all_deadlines)
            if account.cancel_all_deadline_ms == deadline_ms:
                self.cancel_budget -= 1
                account.cancel_all_deadline_ms = 0
                self.set_unfinished_cancel_all(account, True)
        while self.cancel_budget and self.unfinished_cancel_alls:
            _, account_id = min((key < self.cancel_cursor, key) for key in self.unfinished_cancel_alls)
            account, max_count = self.unfinished_cancel_alls[account_id], min(CANCELS_PER_TURN, self.cancel_budget)
            self.cancel_cursor = account_id + 1
            self.cancel_budget -= max(1, self.cancel_first_orders(account, "cancel_all", max_count))

    def run_scans(self) -> None:
        visit_budget = self.cancel_budget
        while visit_budget and self.scans:
            _, account_id = min((key[0] < self.scan_cursor, key[0]) for key in self.scans)
            scope_cursor = self.scope_cursors.get(account_id, ALL_MARKETS)
            _, scope = min((key[1] < scope_cursor, key[1]) for key in self.scans if key[0] == account_id)
            self.scan_cursor, self.scope_cursors[account_id] = account_id + 1, scope + 1
            scan, max_count = self.scans[account_id, scope], min(CANCELS_PER_TURN, visit_budget)
            entries = [entry for entry in list_scope(scan.account, scope) if entry[0] >= scan.next_key]
            visit_budget -= max(1, min(max_count, len(entries)))
            for _, order in entries[:max_count]:
                if scan.covers_order(order):
                    self.cancel_open_order(order, "cancel_all")
                    self.cancel_budget -= 1
            if len(entries) > max_count:
                scan.next_key = entries[max_count][0]
            elif scan.is_repeated:
                scan.next_key, scan.is_repeated = 0, False
            else:
                del self.scans[account_id, scope]

    def run_timed_cancels(self) -> None:
        self.remove_expired_barriers(self.cancel_budget)
        self.run_cancel_alls()
        while self.cancel_budget and self.covered_ids:
            _, turn = min((turn[0] < self.market_cancel_cursor, turn) for turn in self.covered_ids)
            self.market_cancel_cursor = turn[0] + 1
            self.cancel_budget -= self.cancel_covered_orders(turn, min(CANCELS_PER_TURN, self.cancel_budget))
        self.run_scans()
        while self.cancel_budget and self.order_expiries and self.order_expiries[0][0] <= self.now_ms:
            if order := self.orders.get(heappop(self.order_expiries)[1]):
                self.cancel_open_order(order, "expired")
                self.cancel_budget -= 1
        while (
            self.record_budget and self.recorded_cancel_expiries and self.recorded_cancel_expiries[0][0] < self.now_ms
        ):
            expiry_ms, serial_number, key = heappop(self.recorded_cancel_expiries)
            if self.recorded_cancels.get(key) == (expiry_ms, serial_number):
                del self.recorded_cancels[key]
                key[0].recorded_cancel_count -= 1
                self.record_budget -= 1
