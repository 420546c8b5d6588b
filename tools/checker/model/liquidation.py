"""Steps, passes and liquidation: stage 5 of a block. A taker stands for one position of the liquidated account."""

from fractions import Fraction
from math import trunc

from ..codec import Record
from ..valuation import apply_rate
from .matching import DELEVERAGE, LIQUIDATION, Match
from .prices import Prices
from .state import (
    ACTIVE,
    BUY,
    EVENT,
    MAX_PRICE,
    SELL,
    SIGNS,
    Account,
    Market,
    Order,
    clamp_value,
    divide_truncated,
    encode_amount,
)
from .triggers import Triggers

TAKER_FEE_INDEX = -4  # Among the values of a Fill.
UNITS_PER_EVENT = 128
UNITS_PER_DELEVERAGE_FILL = 48
UNITS_PER_ACCOUNT_LIQUIDATED = 16
REVISIT_COST_DIVISOR = 16
MAX_WAITING_COST = 2**20
TICK_SCALE = 2**20
EVENTS_PER_LIQUIDATION_STEP = 4
CANCELS_PER_LIQUIDATION = 16
SMALL_POSITION_FACTOR = 100
MAX_PART_COUNT = 5
ACCOUNTS_PER_SUM = 1024


def _make_taker(account: Account, market: Market) -> Order:
    size = account.positions[market.index].size
    return Order(account, 0, 0, market, SELL if size > 0 else BUY, 0, abs(size))


class Liquidation(Triggers, Prices):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.unit_count = 0  # Without those that self.events take.
        self.pass_cursor: int | None = None
        self.shortfalls: list[Account] = []  # At the start of the pass, by descending pass_index.
        self.waiting_accounts: list[Account] = []
        self.waiting_cost = 0
        self.was_last_step_partial = False
        self.liquidation_count = 0

    def is_funding_due(self) -> bool:
        return not self.waiting_accounts and super().is_funding_due()

    def get_remaining_units(self) -> int:
        return self.unit_count - UNITS_PER_EVENT * len(self.events)

    def run_steps_and_passes(self) -> None:
        event_rate = EVENTS_PER_LIQUIDATION_STEP * self.limits["max_liquidation_steps_per_second"]
        self.unit_count = UNITS_PER_EVENT * self.get_block_budget(event_rate)
        if self.is_funding_due() and self.pass_cursor is None:
            self.apply_funding()
            self.start_pass()
        max_stale_seconds = self.config["max_stale_seconds"]
        for market in [
            market for market in self.markets if market.is_delisted or market.stale_seconds == max_stale_seconds
        ]:
            while market.open_interest and self.get_remaining_units() > 0:
                self.deleverage_position(_make_taker(next(reversed(market.holders[BUY])), market), market.mark)
        while self.advance_pass():
            pass
        for market in sorted(self.changed_markets, key=lambda market: market.index):
            if (status := market.get_status()) != market.reported_status:
                if market.reported_status == ACTIVE:
                    market.last_active_ms = self.previous_ms
                market.reported_status = status
                self.events.append((EVENT["MarketStatusChanged"], market.index, status, market.oracle))
        self.changed_markets = {market for market in self.changed_markets if market.mark != market.oracle}

    def advance_pass(self) -> bool:
        """Returns False if the phase ends."""
        if self.pass_cursor == len(self.visit_costs):
            self.pass_cursor = None
        elif self.get_remaining_units() <= 0:
            return False
        elif self.pass_cursor is None:
            return not self.is_funding_due() and (self.liquidate_waiting_accounts() or self.take_step())
        elif self.shortfalls and (account := self.shortfalls[-1]).pass_index == self.pass_cursor:
            if self.valuator.compute_surplus_bound(account) < 0 and not self.start_waiting(account):
                self.liquidate_position(account)
            else:
                self.pass_cursor = self.shortfalls.pop().pass_index + 1
                self.unit_count -= self.visit_costs[account.pass_index]
        else:
            end = self.shortfalls[-1].pass_index if self.shortfalls else len(self.visit_costs)
            costs = self.visit_costs[self.pass_cursor : min(end, self.pass_cursor + ACCOUNTS_PER_SUM)]
            while len(costs) > 1 and sum(costs) > self.get_remaining_units():
                del costs[len(costs) // 2 :]
            self.pass_cursor += len(costs)
            self.unit_count -= sum(costs)
        return True

    def compute_outlook(self, account: Account) -> tuple[bool, bool]:
        """Returns whether an account that is owed a gain survives any step, and is solvent at the oracle prices."""
        positions = [(self.markets[index], entry.size) for index, entry in account.positions.items()]
        if len(positions) == 1 or not any(
            market.get_lot_gain(size) > (0 if self.was_last_step_partial else market.get_tolerance())
            for market, size in positions
        ):
            return False, False
        max_loss = sum(abs(size) * ((market.get_lot_maintenance() + 1) // 2) for market, size in positions)
        equity = self.valuator.compute_equity(account)
        return equity >= max_loss, equity >= sum(size * (market.mark - market.oracle) for market, size in positions)

    def start_waiting(self, account: Account) -> bool:
        survives_any_step, is_solvent = self.compute_outlook(account)
        cost = self.visit_costs[account.pass_index]
        if (survives_any_step or is_solvent) and self.waiting_cost + cost <= MAX_WAITING_COST:
            self.waiting_accounts.append(account)
            self.waiting_cost += cost
            return True
        return survives_any_step

    def can_wait_through_step(self, account: Account, moves: dict[int, int]) -> bool:
        survives_any_step, is_solvent = self.compute_outlook(account)
        gain = sum(
            entry.size * divide_truncated(moves.get(key, 0), TICK_SCALE) for key, entry in account.positions.items()
        )
        return survives_any_step or (is_solvent and self.valuator.compute_equity(account) + gain >= 0)

    def liquidate_waiting_accounts(self) -> bool:
        """Returns False if all of them can take the next step."""
        moves, event_count = self.plan_step() if self.waiting_accounts else {}, len(self.events)
        for account in self.waiting_accounts:
            while self.valuator.compute_surplus_bound(account) < 0 and not self.can_wait_through_step(account, moves):
                if self.get_remaining_units() <= 0:
                    return True
                self.liquidate_position(account)
        self.unit_count -= self.waiting_cost
        return len(self.events) > event_count

    def start_pass(self) -> None:
        """No action takes an account below its maintenance margin, which the solvency ledger checks."""
        self.pass_cursor = 0
        self.shortfalls = sorted(self.valuator.list_shortfalls(), key=lambda account: -account.pass_index)

    def plan_step(self) -> dict[int, int]:
        """Returns the move of each lagging market by index, in units of 1 / TICK_SCALE."""
        markets = [market for market in self.changed_markets if market.mark != market.oracle]
        fraction: Fraction | int = 1
        for market in markets:
            max_move, distance = (market.get_lot_maintenance() + 1) // 2, abs(market.oracle - market.mark)
            if market.open_interest and max_move < distance:
                fraction = min(fraction, Fraction(max_move, distance))
        moves = {}
        for market in markets:
            distance = (market.oracle - market.mark) * TICK_SCALE
            remainder = market.mark_remainder if market.mark_remainder * distance > 0 else 0
            moves[market.index] = remainder + trunc((distance - remainder) * (fraction if market.open_interest else 1))
        return moves

    def take_step(self) -> bool:
        """Returns False if every mark price equals its oracle price."""
        self.waiting_accounts, self.waiting_cost, self.was_last_step_partial = [], 0, False
        if not (moves := self.plan_step()):
            return False
        markets = [self.markets[index] for index in sorted(moves)]
        for market in markets:
            move = divide_truncated(moves[market.index], TICK_SCALE)
            market.mark_remainder = moves[market.index] - move * TICK_SCALE
            self.was_last_step_partial |= market.mark + move != market.oracle
            if move:
                market.mark += move
                self.emit_mark_price(market)
        self.unit_count -= len(markets)
        self.update_lot_values(markets)
        self.start_pass()
        return True

    def select_position(self, account: Account, shortfall: int) -> Order:
        lot_values = self.valuator.lot_values
        *_, index = min(
            (self.markets[key].get_lot_gain(entry.size) <= 0, -abs(entry.size) * lot_values[key].maintenance, key)
            for key, entry in account.positions.items()
        )
        market, lot_margin = self.markets[index], lot_values[index].maintenance
        taker = _make_taker(account, market)
        released = lot_margin - market.get_lot_lag(-SIGNS[taker.side]) - market.get_tolerance()
        released -= apply_rate(market.mark, market.config["liquidation_fee_ppm"])
        if released > 0:
            part = max(-(-shortfall // released), -(-taker.open_quantity // MAX_PART_COUNT))
            if (taker.open_quantity - part) * lot_margin >= SMALL_POSITION_FACTOR * self.valuator.min_position_margin:
                taker.open_quantity = part
        return taker

    def liquidate_position(self, account: Account) -> None:
        equity, margin = self.valuator.compute_equity(account), account.maintenance_margin
        if self.rules_version >= 6:
            self.set_points(account, self.compute_points(account))
        self.mark_all_orders(account)
        trigger_count = len(account.trigger_ids)
        if self.rules_version >= 6:
            self.cancel_opening_triggers(account, None, "liquidation")
        count = min(trigger_count - len(account.trigger_ids), self.cancel_budget)
        max_count = min(CANCELS_PER_LIQUIDATION, self.cancel_budget - count)
        count += self.remove_cancelled_orders(account.id, "liquidation", max_count)
        self.cancel_budget -= count
        self.unit_count += UNITS_PER_EVENT * count
        taker = self.select_position(account, margin - equity)
        first_event_index = len(self.events)
        self.close_position(taker)
        self.charge_fees(taker, first_event_index)
        payment = max(0, -self.valuator.compute_equity(account))
        account.collateral += payment
        self.insurance_fund -= payment
        self.liquidation_count += 1
        self.unit_count += UNITS_PER_EVENT - UNITS_PER_ACCOUNT_LIQUIDATED
        self.unit_count += -self.visit_costs[account.pass_index] // REVISIT_COST_DIVISOR
        amounts = map(encode_amount, (equity, margin, payment))
        self.events.append((EVENT["AccountLiquidated"], *account.stamp_event(), *amounts))

    def charge_fees(self, taker: Order, first_event_index: int) -> None:
        notional, fee_ppm = 0, taker.market.config["liquidation_fee_ppm"]
        for index, event in enumerate(self.events[first_event_index:], first_event_index):
            if event[0] != EVENT["Fill"] or event[2] != LIQUIDATION:
                continue
            earlier_fees = apply_rate(notional, fee_ppm)
            notional += int(event[5]) * int(event[6])
            equity = self.valuator.compute_equity(taker.account)
            fee = clamp_value(equity, 0, apply_rate(notional, fee_ppm) - earlier_fees)
            taker.account.collateral -= fee
            self.insurance_fund += fee
            self.events[index] = (*event[:TAKER_FEE_INDEX], encode_amount(fee), *event[TAKER_FEE_INDEX + 1 :])

    def close_position(self, taker: Order) -> None:
        market, sign = taker.market, SIGNS[taker.side]
        active_ms = self.previous_ms if market.reported_status == ACTIVE else market.last_active_ms
        increase_time_ms = taker.account.positions[market.index].increase_time_ms
        is_insured = active_ms - increase_time_ms > self.config["max_oracle_age_ms"]

        def get_close_price(distance: int) -> int:
            cover = self.valuator.compute_equity(taker.account) + (max(0, self.insurance_fund) if is_insured else 0)
            return clamp_value(market.mark + sign * min(distance, cover // taker.open_quantity), 1, MAX_PRICE)

        gain = market.get_lot_gain(-sign)
        price = get_close_price(market.get_tolerance() - gain)
        match = Match(taker, price, LIQUIDATION, max(0, market.config["maker_fee_ppm"]), 0)
        while True:
            if self.is_blocked(market, taker.side, price):
                self.unit_count = 0
            elif not (maker := self.find_maker(market, taker.side, price)):
                self.deleverage_position(taker, get_close_price(-gain))
            else:
                if reason := self.check_maker(match, maker):
                    self.cancel_maker(maker, reason)
                else:
                    self.fill_order(match, maker)
                if taker.open_quantity:
                    self.crosses_book(market, taker.side, price)  # Each step detaches the orders after it.
                self.review_parties(taker, [] if reason else [maker.account])
            if taker.open_quantity == 0 or self.get_remaining_units() <= 0:
                return

    def deleverage_position(self, taker: Order, price: int) -> None:
        """Makes one fill."""
        market, side = taker.market, 1 - taker.side
        account = next(reversed(market.holders[taker.side]))
        lots = min(taker.open_quantity, account.get_reducible(market, side))
        if (lot_loss := SIGNS[side] * (price - market.mark)) > 0:
            surplus = self.valuator.compute_equity(account) - account.maintenance_margin
            if 0 < (lot_cost := lot_loss - market.get_lot_maintenance()) <= surplus < lots * lot_cost:
                lots = taker.open_quantity = surplus // lot_cost
            size = account.positions[market.index].size
            _, old_margin = self.valuator.get_margins(market.index, size)
            _, new_margin = self.valuator.get_margins(market.index, size + SIGNS[side] * lots)
            surplus += old_margin - new_margin
            price = market.mark + SIGNS[side] * clamp_value(surplus // lots, 0, lot_loss)
        self.emit_fill(DELEVERAGE, Order(account, 0, 0, market, side, price, lots), taker, lots, (0, 0))
        self.unit_count += UNITS_PER_EVENT - UNITS_PER_DELEVERAGE_FILL
        self.review_parties(taker, [account])
