"""Liquidation and deleveraging. A taker stands for one position of the liquidated account."""

from ..codec import Record
from .matching import DELEVERAGE, LIQUIDATION, Match, Matching
from .state import BUY, EVENT, PPM, SELL, SIGNS, Account, Order, Position, apply_rate, encode_amount

SMALL_POSITION_FACTOR = 100
BOOK_EVENTS_PER_BUDGET_UNIT = 16


def _get_move(taker: Order) -> int:
    return max(0, SIGNS[taker.side] * (taker.market.mark - taker.market.reference_price))


class Liquidation(Matching):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.liquidation_budget = 0
        self.exempt_event_count = 0  # The events for which the current liquidation takes no whole unit.
        self.liquidation_count = 0
        self.has_backlog = False
        self.pending_deficit = 0
        self.rankings: dict[tuple[int, int], list[Account]] = {}  # By market and taker's side. The first is last.

    def compute_shortfall(self, account: Account) -> int:
        return self.compute_maintenance_margin(account) - self.compute_equity(account)

    def run_liquidation_pass(self) -> None:
        self.risky_accounts = {account for account in self.risky_accounts if self.get_margin_bound(account) < 0}
        queue = sorted(
            (-(shortfall // max(1, len(account.positions))), account.id, account, self.compute_equity(account))
            for account in self.risky_accounts
            if (shortfall := self.compute_shortfall(account)) > 0
        )
        self.rankings.clear()
        self.has_backlog, self.pending_deficit = False, 0
        for _, _, account, equity in queue:
            if self.liquidation_budget <= 0:
                self.has_backlog = True
                self.pending_deficit += max(0, -equity)
            elif self.compute_shortfall(account) > 0:
                self.liquidate_account(account)
        if not self.has_backlog:
            for market in self.markets:
                market.reference_price = market.mark

    def liquidate_account(self, account: Account) -> None:
        equity, margin = self.compute_equity(account), self.compute_maintenance_margin(account)
        self.cancel_in_bulk(account, "liquidation")
        self.exempt_event_count = len(self.events)
        takers = [
            Order(account, 0, 0, self.markets[index], SELL if position.size > 0 else BUY, 0, abs(position.size))
            for index, position in account.positions.items()
        ]
        takers.sort(key=lambda taker: (-taker.open_quantity * taker.market.get_lot_maintenance(), taker.market.index))
        payment = 0
        if equity >= 0:
            self.close_solvent_positions(account, takers)
        else:
            charged = self.close_bankrupt_positions(-equity, takers)
            payment = -min(account.collateral, charged)
            account.collateral += payment
            self.insurance_fund -= payment
        self.liquidation_count += 1
        amounts = map(encode_amount, (equity, margin, payment))
        self.events.append((EVENT["AccountLiquidated"], *account.stamp_event(), *amounts))
        self.liquidation_budget -= len(self.events) - self.exempt_event_count

    def close_solvent_positions(self, account: Account, takers: list[Order]) -> None:
        for taker in takers:
            equity, margin = self.compute_equity(account), self.compute_maintenance_margin(account)
            if equity < margin and not taker.market.is_stale:
                slippage = equity * taker.market.get_lot_maintenance() // margin
                self.close_on_book(taker, slippage, taker.market.config["liquidation_fee_ppm"])
        for taker in takers:
            if (shortfall := self.compute_shortfall(account)) <= 0:
                return
            lot_margin = taker.market.get_lot_maintenance()
            lots = -(-shortfall // lot_margin)
            if (taker.open_quantity - lots) * lot_margin >= SMALL_POSITION_FACTOR * self.min_position_margin:
                taker.open_quantity = lots
            self.deleverage_position(taker, 0)

    def close_bankrupt_positions(self, deficit: int, takers: list[Order]) -> int:
        """Returns what the counterparties were charged."""
        charged = 0
        losses = [taker.open_quantity * _get_move(taker) for taker in takers]
        available, spare = max(0, self.insurance_fund), max(0, self.insurance_fund - deficit)
        for taker, loss in zip(takers, losses, strict=True):
            share = loss and min(loss, -(-deficit * loss // sum(losses)))
            charge = max(0, share - available)
            available -= share - charge
            market, lots = taker.market, taker.open_quantity
            if charge == 0 and not market.is_stale:
                slippage = min(apply_rate(market.mark, market.config["liquidation_fee_ppm"]), spare // lots)
                self.close_on_book(taker, slippage, 0)
                spare -= slippage * (lots - taker.open_quantity)
            charged += self.deleverage_position(taker, charge)
        return charged

    def close_on_book(self, taker: Order, slippage: int, fee_ppm: int) -> None:
        price = taker.market.offset_mark(SIGNS[taker.side] * slippage)
        while True:
            initial_event_count = len(self.events)
            match = Match(taker, price, LIQUIDATION, max(0, taker.market.config["maker_fee_ppm"]), fee_ppm)
            self.match_order(match)
            self.review_parties(taker, match.makers)
            event_count = len(self.events) - initial_event_count
            self.exempt_event_count += event_count
            self.liquidation_budget -= -(-event_count // BOOK_EVENTS_PER_BUDGET_UNIT)
            if event_count == 0 or self.liquidation_budget <= 0:
                return

    def rank_counterparties(self, taker: Order) -> list[Account]:
        def get_rank(position: Position) -> tuple[bool, int, int]:
            equity = self.compute_equity(position.account)
            score = max(0, position.get_profit(taker.market.mark)) * PPM // max(1, equity)
            return equity >= abs(position.size) * _get_move(taker), score, -position.account.id

        positions = (position for position in taker.market.positions.values() if SIGNS[taker.side] * position.size > 0)
        return [position.account for position in sorted(positions, key=get_rank)]

    def deleverage_position(self, taker: Order, charge: int) -> int:
        """Returns what the counterparties were charged."""
        market, makers, charged = taker.market, [], 0
        ranking = self.rankings.setdefault((market.index, taker.side), [])
        while taker.open_quantity:
            if not ranking:
                ranking += self.rank_counterparties(taker)
            account = ranking[-1]
            if (lots := min(taker.open_quantity, account.get_reducible(market, 1 - taker.side))) == 0:
                ranking.pop()
                continue
            max_lot_charge = max(0, self.compute_equity(account)) // lots
            lot_charge = min(_get_move(taker), -(-charge // taker.open_quantity), max_lot_charge)
            charge = max(0, charge - lot_charge * lots)
            charged += lot_charge * lots
            price = market.offset_mark(-SIGNS[taker.side] * lot_charge)
            self.emit_fill(DELEVERAGE, Order(account, 0, 0, market, 1 - taker.side, price, lots), taker, lots, (0, 0))
            makers.append(account)
        self.review_parties(taker, makers)
        return charged
