"""Matching, the fill check and the review after fills."""

from collections import Counter
from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass, field, replace
from itertools import islice

from ..codec import Record
from ..valuation import apply_rate
from .loss_budget import LossBudget, compute_budgeted_loss, compute_fill_loss, is_budgeted
from .resting import Resting
from .state import SIGNS, Account, Market, Order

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
    work_limit: int = 0
    taker_failure: str | None = None
    makers: list[Account] = field(default_factory=list)  # Of each fill.


def start_trade(taker: Order) -> Match:
    config = taker.market.config
    fees_ppm = config["maker_fee_ppm"], config["taker_fee_ppm"]
    return Match(taker, taker.get_effective_price(), TRADE, *fees_ppm, taker.account.order_margin)


def get_fill_lots(maker: Order, taker: Order) -> int:
    return min(maker.get_fillable_lots(), taker.get_fillable_lots(), maker.count_exempt_lots() or maker.open_quantity)


def _copy_order(order: Order, accounts: dict[int, Account], market: Market) -> Order:
    """`accounts` holds one copy of each account, by id."""
    account = order.account
    if account.id not in accounts:
        positions = {index: copy(position) for index, position in account.positions.items()}
        accounts[account.id] = replace(account, positions=positions)
    return replace(order, account=accounts[account.id], market=market)


class Matching(Resting, LossBudget):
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

    def check_fill(self, order: Order, price: int, lots: int, fee_ppm: int, order_margin: int = 0) -> str | None:
        if not self.can_bear_loss(order, lots, compute_fill_loss(order, price, lots, fee_ppm), order_margin):
            return "insufficient_margin"
        if (
            is_budgeted(order)
            and not order.count_exempt_lots()
            and not self.has_loss_budget(order.account, compute_budgeted_loss(order, price, lots, fee_ppm))
        ):
            return "trade_key_loss_limit"
        return None

    def can_bear_loss(self, order: Order, lots: int, loss: int, order_margin: int = 0) -> bool:
        account, market, sign, valuator = order.account, order.market, SIGNS[order.side], self.valuator
        size = position.size if (position := account.positions.get(market.index)) else 0
        is_reducing = lots <= -sign * size
        max_leverage = account.leverage_limits.get(market.index, 0)
        old_initial, old_maintenance = valuator.get_margins(market.index, size, max_leverage)
        initial, maintenance = valuator.get_margins(market.index, size + sign * lots, max_leverage)
        # The initial margin includes the lag, so such a fill leaves no deficit at the oracle prices.
        if valuator.has_free_equity(account, loss + initial - old_initial + (0 if is_reducing else order_margin)):
            return True
        equity = valuator.compute_equity(account)
        gains = [
            entry.size * (self.markets[index].oracle - self.markets[index].mark)
            for index, entry in account.positions.items()
        ]
        lag = -sum(gain for gain in gains if gain < 0)
        closed_margin = max(old_maintenance - maintenance, lots * market.get_lot_maintenance())
        if not is_reducing or loss * account.maintenance_margin > (equity - lag) * closed_margin:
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
        return self.check_fill(maker, maker.price, lots, match.maker_fee_ppm)

    def check_taker(self, match: Match, maker: Order) -> str | None:
        """Returns the reason for which a step stops matching."""
        taker, market, lots = match.taker, maker.market, get_fill_lots(maker, match.taker)
        max_growth = max(0, (market.config["max_open_interest"] or MAX_OPEN_INTEREST) - market.open_interest)
        reducible = (party.account.get_reducible(market, party.side) for party in (maker, taker))
        if lots > max_growth and lots - sum(reducible) > max_growth:
            return "open_interest_limit"
        return self.check_fill(taker, maker.price, lots, match.taker_fee_ppm, match.order_margin)

    def iterate_steps(self, match: Match, makers: Iterator[Order]) -> Iterator[tuple[Order, str | None]]:
        """Yields a resting order with the reason to cancel it, or None to fill it. The caller applies the step."""
        remaining_fill_count = self.limits["max_matches_per_order"]
        match.work_limit, reviewed_ids = self.compute_work_limit(self.matching_pool, match.taker.account), set()
        while match.taker.get_fillable_lots() and remaining_fill_count and match.step_count < self.max_steps:
            if match.work >= match.work_limit or (maker := next(makers, None)) is None:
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
                match.work += self.count_reviewed_orders(maker.account, maker.market)
            yield maker, reason

    def count_reviewed_orders(self, account: Account, market: Market) -> int:
        return len(self.list_closing_orders(account, market))

    def cancel_maker(self, maker: Order, reason: str) -> None:
        self.cancel_open_order(maker, reason)

    def fill_order(self, match: Match, maker: Order) -> None:
        lots = get_fill_lots(maker, match.taker)
        fees = apply_rate(lots * maker.price, match.maker_fee_ppm), apply_rate(lots * maker.price, match.taker_fee_ppm)
        self.charge_loss_budget(maker, maker.price, lots, match.maker_fee_ppm)
        self.charge_loss_budget(match.taker, maker.price, lots, match.taker_fee_ppm)
        self.release_lots(maker)
        self.emit_fill(match.kind, maker, match.taker, lots, fees)
        maker.closing_lots = max(0, maker.closing_lots - lots)
        self.reserve_lots(maker)
        match.makers.append(maker.account)
        if maker.open_quantity == 0:
            self.remove_order(maker)
        elif not self.try_reduce_order(maker, maker.open_quantity):
            self.cancel_open_order(maker, "below_min_notional")

    def match_order(self, match: Match, can_rest: bool) -> None:
        terms = match.taker.market, match.taker.side, match.price
        for maker, reason in self.iterate_steps(match, iter(lambda: self.find_maker(*terms), None)):
            if reason:
                self.cancel_maker(maker, reason)
            else:
                self.fill_order(match, maker)
        if can_rest and match.taker.get_fillable_lots():
            match.work += self.remove_skipped_orders(*terms, match.work_limit - match.work)
        self.charge_work(self.matching_pool, match.taker.account, match.work)

    def simulate_trade(self, order: Order, max_step_count: int) -> Match:
        """Matches copies of the orders, the accounts and the market."""
        market = copy(order.market)
        accounts: dict[int, Account] = {}
        match = start_trade(_copy_order(order, accounts, market))
        visited_ids: set[int] = set()
        used_exempt_lots: Counter[int] = Counter()  # By account id.

        def iterate_makers() -> Iterator[Order]:
            for resting_order in self.iterate_makers(order.market, order.side, match.price):
                maker = _copy_order(resting_order, accounts, market)
                maker.exempt_lots -= used_exempt_lots[maker.account.id]
                visited_ids.add(maker.id)
                while maker.open_quantity:
                    yield maker

        for maker, reason in islice(self.iterate_steps(match, iterate_makers()), max_step_count):
            if not reason:
                lots = get_fill_lots(maker, match.taker)
                if maker.count_exempt_lots():
                    used_exempt_lots[maker.account.id] += lots
                for party, fee_ppm in ((maker, match.maker_fee_ppm), (match.taker, match.taker_fee_ppm)):
                    self.charge_loss_budget(party, maker.price, lots, fee_ppm)
                    self.apply_fill(party, maker.price, lots, apply_rate(lots * maker.price, fee_ppm))
            is_small = self.is_too_small(maker.price, maker.open_quantity)
            if reason or (is_small and self.fit_resting_order(copy(maker), None, visited_ids)):
                maker.open_quantity = 0
        return match

    def review_parties(self, taker: Order, makers: list[Account]) -> None:
        for account in [*makers, taker.account] if makers else makers:
            self.review_account(account, taker.market)

    def review_account(self, account: Account, market: Market) -> None:
        self.review_closing_orders(account, market)
        min_equity = (account.live_order_count * self.equity_per_order + 1) // 2
        if account.live_order_count and not self.valuator.has_equity(account, min_equity):
            self.mark_all_orders(account)
