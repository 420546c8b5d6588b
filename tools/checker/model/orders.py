"""Placing and replacing orders. An action's method returns the name of its RejectReason, or None on success."""

from dataclasses import replace

from ..codec import Record
from ..valuation import apply_rate
from .book import describe_order
from .matching import Matching, start_trade
from .state import ACTIVE, CANCEL_REASON, EVENT, MAX_PRICE, SIGNS, Account, Order

GOOD_TILL_CANCEL, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, POST_ONLY = range(4)
MAX_QUANTITY = 2**48 - 1
NO_ACTION_INDEX = 65_535
FREE_STEP_COUNT = 16
CANCEL_REASONS = {"account_order_limit": "order_limit", "exchange_order_limit": "order_limit"}


class Orders(Matching):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.schedule_rejection: str | None = None  # Of the request's latest schedule_cancel_all.
        self.is_signed_by_trade_key = False

    def has_new_exits(self) -> bool:
        return False

    def check_opening_order(self, order: Order) -> str | None:
        if self.position_count >= self.limits["max_positions"] and order.market.index not in order.account.positions:
            return "position_limit"
        return None

    def has_maker(self, order: Order, price: int) -> bool:
        return self.crosses_book(order.market, order.side, price)

    def check_resources(self, order: Order, can_rest: bool, old: Order | None) -> str | None:
        account, market, quantity = order.account, order.market, order.open_quantity
        price = order.get_effective_price() if can_rest else market.mark
        if not order.is_reduce_only:
            rate_ppm = market.config["initial_margin_ppm"] + market.config["taker_fee_ppm"]
            lot_loss = max(0, SIGNS[order.side] * (price - market.mark))
            lot_value = max(price, market.mark)
            margin = apply_rate(lot_value, rate_ppm)
            if max_leverage := account.leverage_limits.get(market.index):
                margin = max(
                    margin, -(-lot_value // max_leverage) + apply_rate(lot_value, market.config["taker_fee_ppm"])
                )
            order.margin_per_lot = lot_loss + margin
        order.closing_lots = min(quantity, account.get_reducible(market, order.side))
        if not can_rest or (order.closing_lots and not order.is_post_only and self.has_maker(order, price)):
            return None if self.can_reserve_margin(order, old) else "insufficient_margin"
        is_close = order.closing_lots == quantity and not (old or self.has_new_exits())
        if is_close and not self.list_closing_orders(account, market) and self.check_order_limits(order):
            order.is_reduce_only, order.margin_per_lot = 1, 0
        reason = (None if old else self.check_order_limits(order)) or self.fit_resting_order(order, old)
        order.open_quantity = quantity
        return reason

    def admit_order(self, order: Order, can_rest: bool, old: Order | None) -> str | None:
        market, price = order.market, order.get_effective_price()
        if reason := market.check_restrictions(order.is_reduce_only):
            return reason
        if not order.get_fillable_lots():
            return "reduce_only_would_increase"
        if reason := self.check_opening_order(order):
            return reason
        crosses = can_rest and self.has_maker(order, price)
        is_passive = can_rest and SIGNS[order.side] * (order.price - market.oracle) <= 0
        if market.get_status() != ACTIVE and (not is_passive or crosses):
            return "market_stale"
        if can_rest and price != order.price and (order.is_post_only or not crosses):
            return "price_outside_band"
        if reason := self.check_resources(order, can_rest, old):
            return reason
        return self.check_post_only(order) if order.is_post_only else None

    def check_post_only(self, order: Order) -> str | None:
        market, step_count = order.market, 0
        work_limit = self.compute_work_limit(self.matching_pool, order.account)
        while step_count < min(self.max_steps, work_limit) and (
            maker := self.find_maker(market, order.side, order.price)
        ):
            step_count += 1
            reason = self.check_maker(start_trade(order), maker)
            if not reason or reason == "self_trade":
                break
            self.cancel_maker(maker, reason)
        step_count += self.remove_skipped_orders(market, order.side, order.price, work_limit - step_count)
        self.charge_work(self.matching_pool, order.account, step_count)
        return "post_only_would_cross" if market.is_crossed_by(order.side, order.price) else None

    def check_fill_or_kill(self, order: Order) -> str | None:
        available = self.count_available_actions(order.account)
        trial = self.simulate_trade(order, FREE_STEP_COUNT + available + 1)
        cost = max(0, trial.step_count - FREE_STEP_COUNT)
        if cost <= available and not trial.taker.get_fillable_lots():
            return None
        self.charge_actions(order.account, min(max(0, trial.step_count - 1), available))
        self.charge_work(self.matching_pool, order.account, min(trial.step_count, FREE_STEP_COUNT + available))
        return "rate_limited" if cost > available else "fill_or_kill_unfilled"

    def submit_order(self, order: Order, can_rest: bool, is_new: bool) -> None:
        """Assigns the id, matches, and leaves the resting quantity in `order.open_quantity`."""
        order.id = self.last_order_id = self.last_order_id + 1
        market, reason, makers = order.market, None, []
        if market.is_crossed_by(order.side, order.price):
            match = start_trade(order)
            self.match_order(match, can_rest)
            reason, makers = match.taker_failure if order.get_fillable_lots() else "reduce_only", match.makers
            if not reason and (
                market.is_crossed_by(order.side, match.price) if can_rest else self.has_maker(order, match.price)
            ):
                reason = "match_limit"
            if not reason and match.price != order.price and (can_rest or self.has_maker(order, order.price)):
                reason = "price_outside_band"
        self.place_remainder(order, reason or (None if can_rest else "expired"), is_new)
        self.review_parties(order, makers)
        if order.is_reduce_only and order.open_quantity:
            self.review_closing_orders(order.account, market)

    def place_remainder(self, order: Order, reason: str | None, is_new: bool) -> None:
        quantity = order.open_quantity
        if not order.get_fillable_lots():
            reason = "reduce_only"
        reason = reason or (self.check_order_limits(order) if is_new else None) or self.fit_resting_order(order, None)
        if reason:
            order.open_quantity = 0
        else:
            self.insert_order(order)
        if quantity > order.open_quantity:
            code = CANCEL_REASON[CANCEL_REASONS.get(reason, reason) if reason else "reduce_only"]
            fields = (order.id, order.client_order_id, order.market.index, quantity - order.open_quantity, code)
            self.events.append((EVENT["RemainderCancelled"], *order.account.stamp_event(), *fields))

    def is_order_table_full(self, is_first_close: bool = False) -> bool:
        max_count: int = self.limits["max_orders"]
        return len(self.orders) >= max_count + (max_count // 64 if is_first_close else 0)

    def check_order_limits(self, order: Order) -> str | None:
        account = order.account
        is_first_close = bool(order.is_reduce_only) and not self.list_closing_orders(account, order.market)
        if not order.is_reduce_only and account.live_order_count >= self.limits["max_orders_per_account"]:
            return "account_order_limit"
        if self.is_order_table_full(is_first_close) and not self.cancelled_orders:
            return "exchange_order_limit"
        if is_first_close:
            return None
        has_capital = self.valuator.has_equity(account, (account.live_order_count + 1) * self.equity_per_order)
        return None if has_capital else "insufficient_margin"

    def evict_cancelled_order(self, account: Account, client_order_id: int, can_rest: bool) -> None:
        if old := account.orders.get(client_order_id):
            self.cancel_open_order(old, "cancel_all")
        elif can_rest and account.id in self.cancelled_orders:
            self.remove_cancelled_orders(account.id, "cancel_all", 1)
        elif can_rest and self.cancelled_orders and self.is_order_table_full():
            self.remove_cancelled_orders(self.select_next_account(), "cancel_all", 1)

    def place_order(self, account: Account, action_index: int, *fields: int) -> str | None:
        market_index, side, price, quantity, client_order_id, time_in_force, is_reduce_only, good_till_ms = fields
        if market_index >= len(self.markets):
            return "unknown_market"
        if not 1 <= price <= MAX_PRICE:
            return "invalid_price"
        if not 1 <= quantity <= MAX_QUANTITY:
            return "invalid_quantity"
        if not self.is_valid_deadline(good_till_ms):
            return "invalid_time"
        can_rest = time_in_force in (GOOD_TILL_CANCEL, POST_ONLY)
        if can_rest and self.schedule_rejection:
            return self.schedule_rejection
        old = account.orders.get(client_order_id)
        if (old and old.cancel_scope is None) or client_order_id in account.trigger_ids:
            return "duplicate_client_order_id"
        market, is_post_only = self.markets[market_index], time_in_force == POST_ONLY
        order = Order(
            account, 0, client_order_id, market, side, price, quantity, 0, is_post_only, is_reduce_only, good_till_ms
        )
        order.is_from_trade_key = self.is_signed_by_trade_key
        order.is_placed_by_trade_key = self.is_signed_by_trade_key
        if reason := self.admit_order(order, can_rest, None):
            return reason
        if time_in_force == FILL_OR_KILL and (reason := self.check_fill_or_kill(order)):
            return reason
        self.evict_cancelled_order(account, client_order_id, can_rest)
        self.submit_order(order, can_rest, True)
        quantities = (order.filled_quantity, order.open_quantity)
        self.events.append((EVENT["OrderPlaced"], action_index) + describe_order(order) + quantities)
        return None

    def replace_order(self, account: Account, action_index: int, *fields: int) -> str | None:
        client_order_id, price, quantity = fields
        if not 1 <= price <= MAX_PRICE:
            return "invalid_price"
        if not 1 <= quantity <= MAX_QUANTITY:
            return "invalid_quantity"
        if self.schedule_rejection:
            return self.schedule_rejection
        old = account.orders.get(client_order_id)
        if old is None or self.is_expired(old) or old.cancel_scope is not None:
            return "unknown_order"
        open_quantity = quantity - old.filled_quantity
        if open_quantity <= 0:
            self.cancel_open_order(old, "replaced", action_index)
            return None
        old_fields = (old.id, old.price, old.open_quantity)
        is_key_order = self.rules_version >= 6 and old.is_placed_by_trade_key
        if price == old.price and open_quantity <= old.open_quantity:
            if not self.try_reduce_order(old, open_quantity):
                return "below_min_notional"
            old.is_from_trade_key = self.is_signed_by_trade_key or is_key_order
            old.is_placed_by_trade_key = is_key_order if self.rules_version >= 6 else old.is_from_trade_key
            order = old
        else:
            order = replace(old, id=0, exempt_lots=0, price=price, open_quantity=open_quantity)
            order.is_from_trade_key = self.is_signed_by_trade_key or is_key_order
            order.is_placed_by_trade_key = is_key_order if self.rules_version >= 6 else order.is_from_trade_key
            if reason := self.admit_order(order, True, old):
                return reason
            self.remove_order(old)
            self.submit_order(order, True, False)
        quantities = (order.filled_quantity, order.open_quantity)
        self.events.append((EVENT["OrderReplaced"], action_index) + describe_order(order) + quantities + old_fields)
        return None
