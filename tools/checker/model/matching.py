"""Matching, the fill check and the review after fills."""

from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass, field, replace

from ..codec import Record
from ..valuation import apply_rate
from .book import Book, describe_order
from .state import EVENT, SIGNS, Account, Market, Order

TRADE, LIQUIDATION, DELEVERAGE = range(3)
MAX_OPEN_INTEREST = 2**60
MAX_GAIN_PER_FEE = 5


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
    work: int = 0
    taker_failure: str | None = None
    makers: list[Account] = field(default_factory=list)  # Of each fill.


def start_trade(taker: Order) -> Match:
    config = taker.market.config
    fees_ppm = config["maker_fee_ppm"], config["taker_fee_ppm"]
    return Match(taker, taker.get_effective_price(), TRADE, *fees_ppm, taker.account.order_margin)


def get_fill_lots(maker: Order, taker: Order) -> int:
    lots = min(maker.open_quantity, taker.open_quantity)
    return min(lots, maker.account.get_reducible(maker.market, maker.side)) if maker.is_reduce_only else lots


def compute_fill_loss(order: Order, price: int, lots: int, fee_ppm: int) -> int:
    return SIGNS[order.side] * (price - order.market.mark) * lots + apply_rate(lots * price, fee_ppm)


def _iterate_best_orders(match: Match) -> Iterator[Order]:
    market, side = match.taker.market, match.taker.side
    while market.is_crossed_by(side, match.price):
        yield market.get_best_order(1 - side)


def _copy_order(order: Order, accounts: dict[int, Account], market: Market) -> Order:
    """`accounts` holds one copy of each account, by id."""
    account = order.account
    if account.id not in accounts:
        positions = {index: copy(position) for index, position in account.positions.items()}
        accounts[account.id] = replace(account, positions=positions)
    return replace(order, account=accounts[account.id], market=market)


class Matching(Book):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.deficit_growth_count = 0  # Of accepted fills that increase a deficit at the oracle prices.

    def emit_fill(self, kind: int, maker: Order, taker: Order, lots: int, fees: tuple[int, int]) -> None:
        maker_gain = SIGNS[maker.side] * (maker.market.mark - maker.price) * lots
        recipient = maker.account if maker_gain > 0 else taker.account
        is_transfer = kind == TRADE and abs(maker_gain) > MAX_GAIN_PER_FEE * sum(fees)
        points = self.compute_points(recipient) if is_transfer else 0
        super().emit_fill(kind, maker, taker, lots, fees)
        if is_transfer:
            self.set_points(recipient, points)

    def can_fill(self, order: Order, price: int, lots: int, fee_ppm: int, order_margin: int = 0) -> bool:
        return self.can_bear_loss(order, lots, compute_fill_loss(order, price, lots, fee_ppm), order_margin)

    def can_bear_loss(self, order: Order, lots: int, loss: int, order_margin: int = 0) -> bool:
        account, market, sign, valuator = order.account, order.market, SIGNS[order.side], self.valuator
        capital = loss > 0 and self.compute_cancel_capital(account)
        if capital and 3 * (valuator.compute_equity(account) - loss) < 2 * capital:
            return False
        size = position.size if (position := account.positions.get(market.index)) else 0
        is_reducing = lots <= -sign * size
        old_initial, old_maintenance = valuator.get_margins(market.index, size)
        initial, maintenance = valuator.get_margins(market.index, size + sign * lots)
        # The initial margin includes the lag, so such a fill leaves no deficit at the oracle prices.
        if valuator.has_free_equity(account, loss + initial - old_initial + (0 if is_reducing else order_margin)):
            return True
        equity = valuator.compute_equity(account)
        gains = [
            entry.size * (self.markets[index].oracle - self.markets[index].mark)
            for index, entry in account.positions.items()
        ]
        lag = -sum(gain for gain in gains if gain < 0)
        if not is_reducing or loss * account.maintenance_margin > (equity - lag) * (old_maintenance - maintenance):
            return False
        if equity - loss < account.maintenance_margin - old_maintenance + maintenance:
            return False
        oracle_loss = loss - sign * lots * (market.oracle - market.mark)
        self.deficit_growth_count += oracle_loss > max(0, equity + sum(gains))
        return True

    def check_maker(self, match: Match, maker: Order) -> str | None:
        """Returns the reason for which a step cancels `maker`."""
        if reason := self.check_fillable(maker):
            return reason
        if maker.account is match.taker.account:
            return "self_trade"
        lots = get_fill_lots(maker, match.taker)
        return None if self.can_fill(maker, maker.price, lots, match.maker_fee_ppm) else "insufficient_margin"

    def check_taker(self, match: Match, maker: Order) -> str | None:
        """Returns the reason for which a step stops matching."""
        taker, market, lots = match.taker, maker.market, get_fill_lots(maker, match.taker)
        max_growth = max(0, (market.config["max_open_interest"] or MAX_OPEN_INTEREST) - market.open_interest)
        reducible = (party.account.get_reducible(market, party.side) for party in (maker, taker))
        if lots > max_growth and lots - sum(reducible) > max_growth:
            return "open_interest_limit"
        has_margin = self.can_fill(taker, maker.price, lots, match.taker_fee_ppm, match.order_margin)
        return None if has_margin else "insufficient_margin"

    def iterate_steps(self, match: Match, makers: Iterator[Order]) -> Iterator[tuple[Order, str | None]]:
        """Yields a resting order with the reason to cancel it, or None to fill it. The caller applies the step."""
        remaining_fill_count = self.limits["max_matches_per_order"]
        work_limit, reviewed_ids = self.compute_work_limit(self.matching_pool, match.taker.account), set()
        while match.taker.open_quantity and remaining_fill_count and match.step_count < self.max_steps:
            if match.work >= work_limit or (maker := next(makers, None)) is None:
                return
            match.step_count += 1
            match.work += 1
            if not (reason := self.check_maker(match, maker)):
                match.taker_failure = self.check_taker(match, maker)
                remaining_fill_count -= 1
            if match.taker_failure:
                return
            if not reason and maker.account.id not in reviewed_ids:
                reviewed_ids.add(maker.account.id)
                match.work += len(self.list_reduce_only_orders(maker.account, maker.market))
            yield maker, reason

    def fill_order(self, match: Match, maker: Order) -> int:
        """Returns the filled lots."""
        lots = get_fill_lots(maker, match.taker)
        fees = apply_rate(lots * maker.price, match.maker_fee_ppm), apply_rate(lots * maker.price, match.taker_fee_ppm)
        maker.account.order_margin -= lots * maker.margin_per_lot
        self.emit_fill(match.kind, maker, match.taker, lots, fees)
        match.makers.append(maker.account)
        if maker.open_quantity == 0:
            self.remove_order(maker)
        elif self.is_too_small(maker.price, maker.open_quantity):
            self.cancel_open_order(maker, "below_min_notional")
        return lots

    def match_order(self, match: Match) -> None:
        for maker, reason in self.iterate_steps(match, _iterate_best_orders(match)):
            if reason:
                self.cancel_open_order(maker, reason)
            else:
                self.fill_order(match, maker)
        self.charge_work(self.matching_pool, match.taker.account, match.work)

    def simulate_trade(self, order: Order) -> Match:
        """Matches copies of the orders, the accounts and the market."""
        market = copy(order.market)
        accounts: dict[int, Account] = {}
        match = start_trade(_copy_order(order, accounts, market))

        def iterate_makers() -> Iterator[Order]:
            for key in reversed(order.market.level_keys[1 - order.side]):
                if key < -SIGNS[order.side] * match.price:
                    return
                for resting_order in order.market.levels[key].values():
                    maker = _copy_order(resting_order, accounts, market)
                    while maker.open_quantity:
                        yield maker

        for maker, reason in self.iterate_steps(match, iterate_makers()):
            if not reason:
                lots = get_fill_lots(maker, match.taker)
                for party, fee_ppm in ((maker, match.maker_fee_ppm), (match.taker, match.taker_fee_ppm)):
                    self.apply_fill(party, maker.price, lots, apply_rate(lots * maker.price, fee_ppm))
            if reason or self.is_too_small(maker.price, maker.open_quantity):
                maker.open_quantity = 0
        return match

    def review_parties(self, taker: Order, makers: list[Account]) -> None:
        is_liquidated = taker.id == 0 and taker.account.has_unfinished_cancel_all and not self.is_version3
        for account in [*makers, taker.account] if makers and not is_liquidated else makers:
            kept_lots = 0
            for order in self.list_reduce_only_orders(account, taker.market):
                lots = min(order.open_quantity, max(0, account.get_reducible(order.market, order.side) - kept_lots))
                if lots < order.open_quantity and self.is_too_small(order.price, lots):
                    lots = 0
                kept_lots += lots
                if lots == 0:
                    self.cancel_open_order(order, "reduce_only")
                elif lots < order.open_quantity:
                    self.events.append(
                        (EVENT["OrderReduced"], *describe_order(order), order.open_quantity - lots, lots)
                    )
                order.open_quantity = lots
            min_equity = (len(account.orders) * self.equity_per_order + 1) // 2
            if account.orders and not self.valuator.has_equity(account, min_equity):
                self.set_unfinished_cancel_all(account, True)
