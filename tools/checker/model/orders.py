"""Placing and replacing orders. An action's method returns the name of its RejectReason, or None on success."""

from dataclasses import replace

from ..codec import Record
from ..valuation import apply_rate
from .book import MAX_REDUCE_ONLY_ORDER_COUNT, describe_order
from .matching import Matching, start_trade
from .state import ACTIVE, CANCEL_REASON, EVENT, MAX_PRICE, SIGNS, Account, Order

GOOD_TILL_CANCEL, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, POST_ONLY = range(4)
MAX_QUANTITY = 2**48 - 1
FREE_STEP_COUNT = 16


class Orders(Matching):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.schedule_rejection: str | None = None  # Of the request's latest schedule_cancel_all.

    def check_cancel_all(self, account: Account) -> str | None:
        return "cancel_all_in_progress" if self.is_cancelling(account) else self.schedule_rejection

    def limit_reduce_only_order(self, order: Order, can_rest: bool) -> str | None:
        others = self.list_reduce_only_orders(order.account, order.market) if can_rest else []
        quantities = [other.open_quantity for other in others if other.client_order_id != order.client_order_id]
        available = order.account.get_reducible(order.market, order.side) - sum(quantities)
        if available <= 0:
            return "reduce_only_would_increase"
        order.open_quantity = min(order.open_quantity, available)
        return "account_order_limit" if len(quantities) >= MAX_REDUCE_ONLY_ORDER_COUNT else None

    def check_opening_order(self, order: Order) -> str | None:
        if self.position_count >= self.limits["max_positions"] and order.market.index not in order.account.positions:
            return "position_limit"
        return None

    def reserve_margin(self, order: Order, price: int, released_margin: int) -> bool:
        account, market = order.account, order.market
        rate_ppm = market.config["initial_margin_ppm"] + market.config["taker_fee_ppm"]
        lot_loss = max(0, SIGNS[order.side] * (price - market.mark))
        order.margin_per_lot = lot_loss + apply_rate(max(price, market.mark), rate_ppm)
        required = account.order_margin - released_margin + order.open_quantity * order.margin_per_lot
        return required < 2**63 and self.valuator.has_free_equity(account, required)

    def admit_order(self, order: Order, can_rest: bool, released_margin: int) -> str | None:
        market, price = order.market, order.get_effective_price()
        is_reduce_only = order.is_reduce_only
        if (
            reason := self.limit_reduce_only_order(order, can_rest)
            if is_reduce_only
            else self.check_opening_order(order)
        ):
            return reason
        if can_rest and self.is_too_small(order.price, order.open_quantity):
            return "below_min_notional"
        is_passive = can_rest and SIGNS[order.side] * (order.price - market.oracle) <= 0
        if market.get_status() != ACTIVE and (not is_passive or market.is_crossed_by(order.side, price)):
            return "market_stale"
        if can_rest and price != order.price and (order.is_post_only or not market.is_crossed_by(order.side, price)):
            return "price_outside_band"
        if not is_reduce_only and not self.reserve_margin(order, price if can_rest else market.mark, released_margin):
            return "insufficient_margin"
        return self.check_post_only(order) if order.is_post_only else None

    def check_post_only(self, order: Order) -> str | None:
        market, step_count = order.market, 0
        max_steps = min(self.max_steps, self.compute_work_limit(self.matching_pool, order.account))
        while step_count < max_steps and market.is_crossed_by(order.side, order.price):
            step_count += 1
            maker = market.get_best_order(1 - order.side)
            reason = self.check_maker(start_trade(order), maker)
            if not reason or reason == "self_trade":
                break
            self.cancel_open_order(maker, reason)
        self.charge_work(self.matching_pool, order.account, step_count)
        return "post_only_would_cross" if market.is_crossed_by(order.side, order.price) else None

    def check_fill_or_kill(self, order: Order) -> str | None:
        trial = self.simulate_trade(order)
        cost, available = max(0, trial.step_count - FREE_STEP_COUNT), self.count_available_actions(order.account)
        if cost <= available and not trial.taker.open_quantity:
            return None
        self.charge_actions(order.account, min(cost if self.is_version3 else max(0, trial.step_count - 1), available))
        self.charge_work(self.matching_pool, order.account, min(trial.step_count, FREE_STEP_COUNT + available))
        return "rate_limited" if cost > available else "fill_or_kill_unfilled"

    def submit_order(self, order: Order, can_rest: bool) -> None:
        """Assigns the id, matches, and leaves the resting quantity in `order.open_quantity`."""
        order.id = self.last_order_id = self.last_order_id + 1
        market, reason, makers = order.market, None, []
        if market.is_crossed_by(order.side, order.price):
            match = start_trade(order)
            self.match_order(match)
            reason, makers = match.taker_failure, match.makers
            if not reason and market.is_crossed_by(order.side, match.price):
                reason = "match_limit"
            if (
                not reason
                and match.price != order.price
                and (can_rest or market.is_crossed_by(order.side, order.price))
            ):
                reason = "price_outside_band"
        if not reason and can_rest and self.is_too_small(order.price, order.open_quantity):
            reason = "below_min_notional"
        if reason and order.open_quantity:
            fields = (order.id, order.client_order_id, market.index, order.open_quantity, CANCEL_REASON[reason])
            self.events.append((EVENT["RemainderCancelled"], *order.account.stamp_event(), *fields))
        if can_rest and order.open_quantity and not reason:
            self.insert_order(order)
        else:
            order.open_quantity = 0
        self.review_parties(order, makers)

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
        if self.is_overtaken(account, market_index, client_order_id):
            return "already_cancelled"
        can_rest = time_in_force in (GOOD_TILL_CANCEL, POST_ONLY)
        if can_rest and (reason := self.check_cancel_all(account)):
            return reason
        old = account.orders.get(client_order_id)
        if old and not self.is_covered(old):
            return "duplicate_client_order_id"
        if account.recorded_cancel_count and (account, client_order_id) in self.recorded_cancels:
            return "already_cancelled"
        account_count, exchange_count = len(account.orders) - bool(old), len(self.orders) - bool(old)
        if can_rest and (reason := self.check_order_limits(account_count, exchange_count)):
            return reason
        if can_rest and not self.valuator.has_equity(account, (account_count + 1) * self.equity_per_order):
            return "insufficient_margin"
        market, is_post_only = self.markets[market_index], time_in_force == POST_ONLY
        order = Order(
            account, 0, client_order_id, market, side, price, quantity, 0, is_post_only, is_reduce_only, good_till_ms
        )
        order.ordered_nonce, order.is_signed_by_owner = self.ordered_nonce, self.is_signed_by_owner
        if reason := self.admit_order(order, can_rest, old.open_quantity * old.margin_per_lot if old else 0):
            return reason
        if time_in_force == FILL_OR_KILL and (reason := self.check_fill_or_kill(order)):
            return reason
        if old and old.id in self.orders:
            self.cancel_open_order(old, "cancel_all")
        self.submit_order(order, can_rest)
        quantities = (order.filled_quantity, order.open_quantity)
        self.events.append((EVENT["OrderPlaced"], action_index) + describe_order(order) + quantities)
        return None

    def replace_order(self, account: Account, action_index: int, *fields: int) -> str | None:
        client_order_id, price, quantity = fields
        if not 1 <= price <= MAX_PRICE:
            return "invalid_price"
        if not 1 <= quantity <= MAX_QUANTITY:
            return "invalid_quantity"
        if reason := self.check_cancel_all(account):
            return reason
        old = account.orders.get(client_order_id)
        if old is None or self.is_expired(old) or self.is_covered(old):
            return "unknown_order"
        if self.is_overtaken(account, old.market.index, client_order_id):
            return "already_cancelled"
        open_quantity = quantity - old.filled_quantity
        if open_quantity <= 0:
            self.cancel_open_order(old, "replaced", action_index)
            return None
        old_fields = (old.id, old.price, old.open_quantity)
        if price == old.price and open_quantity <= old.open_quantity:
            if self.is_too_small(price, open_quantity):
                return "below_min_notional"
            account.order_margin -= (old.open_quantity - open_quantity) * old.margin_per_lot
            old.open_quantity = open_quantity
            order = old
        else:
            order = replace(old, id=0, price=price, open_quantity=open_quantity, margin_per_lot=0)
            if reason := self.admit_order(order, True, old.open_quantity * old.margin_per_lot):
                return reason
            self.remove_order(old)
            self.submit_order(order, True)
        quantities = (order.filled_quantity, order.open_quantity)
        self.events.append((EVENT["OrderReplaced"], action_index) + describe_order(order) + quantities + old_fields)
        return None
