"""Matching, the fill check and the review after fills."""

from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass, field, replace

from .book import Book, describe_order
from .state import EVENT, SIGNS, Account, Order, apply_rate

TRADE, LIQUIDATION, DELEVERAGE = range(3)


@dataclass(slots=True)
class Match:
    """The terms and the progress of one taker."""

    taker: Order
    price: int
    kind: int
    maker_fee_ppm: int
    taker_fee_ppm: int
    order_margin: int = 0  # The taker's, before the first step.
    step_count: int = 0
    taker_failure: str | None = None
    makers: list[Account] = field(default_factory=list)  # Of each fill.


def start_trade(taker: Order) -> Match:
    config = taker.market.config
    fees_ppm = config["maker_fee_ppm"], config["taker_fee_ppm"]
    return Match(taker, taker.get_effective_price(), TRADE, *fees_ppm, taker.account.order_margin)


def get_fill_lots(maker: Order, taker: Order) -> int:
    lots = min(maker.open_quantity, taker.open_quantity)
    return min(lots, maker.account.get_reducible(maker.market, maker.side)) if maker.is_reduce_only else lots


def _iterate_best_orders(match: Match) -> Iterator[Order]:
    market, side = match.taker.market, match.taker.side
    while market.is_crossed_by(side, match.price):
        yield market.get_best_order(1 - side)


def _copy_order(order: Order, accounts: dict[int, Account]) -> Order:
    """`accounts` holds one copy of each account, by id."""
    account = order.account
    if account.id not in accounts:
        positions = {index: copy(position) for index, position in account.positions.items()}
        accounts[account.id] = replace(account, positions=positions)
    return replace(order, account=accounts[account.id])


class Matching(Book):
    def check_fill(self, order: Order, price: int, lots: int, fee_ppm: int, order_margin: int = 0) -> str | None:
        account, market, sign = order.account, order.market, SIGNS[order.side]
        is_reducing = lots <= account.get_reducible(market, order.side)
        if market.is_stale and not is_reducing:
            return "market_stale"
        loss = sign * (price - market.mark) * lots + apply_rate(lots * price, fee_ppm)
        reserved = 0 if is_reducing else order_margin
        if (
            self.get_margin_bound(account) - reserved
            >= max(0, loss) + lots * market.mark + 2 * self.min_position_margin
        ):
            return None
        equity = self.compute_equity(account)
        sizes = {index: position.size for index, position in account.positions.items()}
        sizes[market.index] = sizes.get(market.index, 0) + sign * lots
        has_margin = equity - loss >= self.sum_initial_margin(sizes) + reserved
        max_scaled_loss = equity * lots * market.get_lot_maintenance()
        keeps_leverage = is_reducing and loss * self.compute_maintenance_margin(account) <= max_scaled_loss
        return None if equity >= 0 and (has_margin or keeps_leverage) else "insufficient_margin"

    def iterate_steps(self, match: Match, makers: Iterator[Order]) -> Iterator[tuple[Order, int, str | None]]:
        """Yields a resting order with the lots to fill or the reason to cancel it. The caller applies the step."""
        taker = match.taker
        remaining_fill_count = self.limits["max_matches_per_order"]
        while taker.open_quantity and remaining_fill_count and match.step_count < self.max_steps:
            if (maker := next(makers, None)) is None:
                return
            match.step_count += 1
            lots = get_fill_lots(maker, taker)
            reason = self.check_fillable(maker) or ("self_trade" if maker.account is taker.account else None)
            if reason := reason or self.check_fill(maker, maker.price, lots, match.maker_fee_ppm):
                yield maker, 0, reason
                continue
            if match.kind == TRADE and (
                failure := self.check_fill(taker, maker.price, lots, match.taker_fee_ppm, match.order_margin)
            ):
                match.taker_failure = failure
                return
            remaining_fill_count -= lots * maker.price >= self.resource_prices["dust_notional"]
            yield maker, lots, None

    def match_order(self, match: Match) -> None:
        taker = match.taker
        for maker, lots, reason in self.iterate_steps(match, _iterate_best_orders(match)):
            if reason:
                self.cancel_open_order(maker, reason)
                continue
            maker_fee = apply_rate(lots * maker.price, match.maker_fee_ppm)
            taker_fee = apply_rate(lots * maker.price, match.taker_fee_ppm)
            if match.kind == LIQUIDATION:
                taker_fee = min(taker_fee, lots * abs(maker.price - match.price))
            maker.account.order_margin -= lots * maker.margin_per_lot
            self.emit_fill(match.kind, maker, taker, lots, (maker_fee, taker_fee))
            match.makers.append(maker.account)
            if maker.open_quantity == 0:
                self.remove_order(maker)

    def simulate_trade(self, order: Order) -> Match:
        """Matches copies of the orders and accounts."""
        accounts: dict[int, Account] = {}
        match = start_trade(_copy_order(order, accounts))

        def iterate_makers() -> Iterator[Order]:
            for key in reversed(order.market.level_keys[1 - order.side]):
                if key < -SIGNS[order.side] * match.price:
                    return
                for resting_order in order.market.levels[key].values():
                    maker = _copy_order(resting_order, accounts)
                    while maker.open_quantity:
                        yield maker

        for maker, lots, reason in self.iterate_steps(match, iterate_makers()):
            if reason:
                maker.open_quantity = 0
                continue
            for party, fee_ppm in ((maker, match.maker_fee_ppm), (match.taker, match.taker_fee_ppm)):
                party.apply_fill(maker.price, lots, apply_rate(lots * maker.price, fee_ppm))
        return match

    def review_parties(self, taker: Order, makers: list[Account]) -> None:
        for account in [*makers, taker.account] if makers else []:
            kept_lots = 0
            for order in self.list_reduce_only_orders(account, taker.market):
                lots = min(order.open_quantity, max(0, account.get_reducible(order.market, order.side) - kept_lots))
                kept_lots += lots
                if lots == 0:
                    self.cancel_open_order(order, "reduce_only")
                elif lots < order.open_quantity:
                    self.events.append(
                        (EVENT["OrderReduced"], *describe_order(order), order.open_quantity - lots, lots)
                    )
                order.open_quantity = lots
            min_equity = (len(account.orders) * self.equity_per_order + 1) // 2
            if account.orders and not self.has_equity(account, min_equity):
                self.set_unfinished_cancel_all(account, True)
