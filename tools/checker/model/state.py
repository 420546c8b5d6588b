"""The model's records, margin arithmetic and the settlement of fills."""

from __future__ import annotations

from dataclasses import dataclass, field

from ..codec import Record, encode_zigzag
from ..schema import ENUMERATIONS, VARIANTS, get_indexes

# The values of an event in encoding order: unsigned integers, which are encoded as LEB128, and raw bytes.
Event = tuple[int | bytes, ...]

EVENT = get_indexes(VARIANTS["Event"])
CANCEL_REASON = get_indexes(ENUMERATIONS["CancelReason"])
REJECT_REASON = get_indexes(ENUMERATIONS["RejectReason"])
BUY, SELL = 0, 1
SIGNS = (1, -1)
PPM = 1_000_000
MAX_PRICE = 10**9
MAX_AMOUNT = 9 * 10**18
PERIOD_MS = 250


def apply_rate(value: int, rate_ppm: int) -> int:
    return -(-value * rate_ppm // PPM)


def clamp_value(value: int, low: int, high: int) -> int:
    return low if value < low else high if value > high else value


def encode_amount(amount: int) -> int:
    return encode_zigzag(clamp_value(amount, -(2**63), 2**63 - 1)) if amount else 0


@dataclass(slots=True, eq=False)
class Position:
    account: Account
    size: int = 0
    cost: int = 0
    funding_index: int = 0

    def get_profit(self, mark: int) -> int:
        return self.size * mark - (self.cost if self.size > 0 else -self.cost)


@dataclass(slots=True, eq=False)
class Order:
    account: Account
    id: int
    client_order_id: int
    market: Market
    side: int
    price: int
    open_quantity: int
    filled_quantity: int = 0
    is_post_only: bool = False
    is_reduce_only: int = 0
    good_till_ms: int = 0
    margin_per_lot: int = 0

    def get_effective_price(self) -> int:
        limit = self.market.get_band_limit(self.side)
        return min(self.price, limit) if self.side == BUY else max(self.price, limit)

    def apply_fill(self, price: int, lots: int, fee: int) -> tuple[Position, int, int]:
        """Changes only this order and its account. Returns the position, realized profit and funding payment."""
        account, market, sign = self.account, self.market, SIGNS[self.side]
        self.open_quantity -= lots
        self.filled_quantity += lots
        position = account.positions.setdefault(market.index, Position(account))
        funding_payment = apply_rate(position.size, market.funding_index - position.funding_index)
        position.funding_index = market.funding_index
        closed = min(lots, max(0, -sign * position.size))
        closed_cost = position.cost * closed // abs(position.size) if closed else 0
        realized_profit = -sign * (closed * price - closed_cost)
        cost_change = (lots - closed) * price - closed_cost
        position.cost += cost_change
        position.size += sign * lots
        if position.size == 0:
            del account.positions[market.index]
        account.position_cost += cost_change
        account.position_lots += lots - 2 * closed
        account.collateral += realized_profit - fee - funding_payment
        return position, realized_profit, funding_payment


@dataclass(slots=True, eq=False)
class Account:
    id: int
    orders: dict[int, Order]  # By client_order_id.
    positions: dict[int, Position]  # By market index.
    sequence: int = 0
    collateral: int = 0
    order_margin: int = 0
    position_cost: int = 0  # The sum over the positions.
    position_lots: int = 0  # The sum of |size| over the positions.
    allowance: int = 0
    refill_time_ms: int = 0
    recorded_cancel_count: int = 0
    trade_keys: frozenset[bytes] = frozenset()
    cancel_all_deadline_ms: int = 0
    has_unfinished_cancel_all: bool = False
    last_fill_height: int = 0
    previous_fill_height: int = 0

    def get_reducible(self, market: Market, side: int) -> int:
        position = self.positions.get(market.index)
        return max(0, -SIGNS[side] * position.size) if position else 0

    def stamp_event(self) -> tuple[int, int]:
        self.sequence += 1
        return self.id, self.sequence


@dataclass(slots=True, eq=False)
class Market:
    index: int
    config: Record
    mark: int
    reference_price: int
    is_stale: bool
    is_fresh: bool = False
    valid_until_ms: int = -1
    reports: dict[bytes, tuple[int, int]] = field(default_factory=dict)  # Each oracle's price and publish time.
    has_new_report: bool = False
    funding_index: int = 0
    premium_sum: int = 0
    open_interest: int = 0
    positions: dict[int, Position] = field(default_factory=dict)  # By account id.
    # For each side, the ascending sign(side) * price of its levels, so the best is last; and each level's orders by id.
    level_keys: list[list[int]] = field(default_factory=lambda: [[], []])
    levels: dict[int, dict[int, Order]] = field(default_factory=dict)

    def offset_mark(self, ticks: int) -> int:
        return clamp_value(self.mark + ticks, 1, MAX_PRICE)

    def get_band_limit(self, side: int) -> int:
        return self.mark + SIGNS[side] * apply_rate(self.mark, self.config["price_band_ppm"])

    def get_lot_initial(self) -> int:
        return self.mark if self.is_stale else apply_rate(self.mark, self.config["initial_margin_ppm"])

    def get_lot_maintenance(self) -> int:
        return apply_rate(self.mark, self.config["maintenance_margin_ppm"])

    def get_best_order(self, side: int) -> Order:
        return next(iter(self.levels[self.level_keys[side][-1]].values()))

    def is_crossed_by(self, side: int, price: int) -> bool:
        opposite_keys = self.level_keys[1 - side]
        return bool(opposite_keys) and opposite_keys[-1] >= -SIGNS[side] * price


class State:
    def __init__(self, config: Record) -> None:
        self.config = config
        self.limits: dict[str, int] = config["limits"]
        self.resource_prices = {
            name.removesuffix("_micros"): self.convert_micros(micros)
            for name, micros in config["resource_prices"].items()
        }
        self.min_position_margin = self.resource_prices["min_position_margin"]
        self.equity_per_order = self.resource_prices["equity_per_order"]
        is_stale = bool(config["oracle_keys"]) and not config["is_initial_price_tradable"]
        self.markets = [
            Market(index, market, market["initial_price"], market["initial_price"], is_stale)
            for index, market in enumerate(config["markets"])
        ]
        self.accounts: dict[bytes, Account] = {}  # By owner key.
        self.height = 0
        self.now_ms = 0
        self.events: list[Event] = []
        self.last_trade_id = 0
        self.position_count = 0
        self.insurance_fund: int = config["initial_insurance_fund"]
        self.funding_balance = 0
        self.risky_accounts: set[Account] = set()  # At least every account with a negative get_margin_bound.
        # At least what one lot of any position can lose, owe in funding and need as margin, beyond its cost.
        self.lot_risk_bound = 0
        for market in self.markets:
            self.update_lot_risk_bound(market)

    def convert_micros(self, micros: int) -> int:
        return min(apply_rate(10 ** self.config["collateral_decimals"], micros), MAX_AMOUNT)

    def get_margin_bound(self, account: Account) -> int:
        """Returns a lower bound of equity - initial_margin, which saves valuing the positions of most accounts."""
        risk = account.position_lots * self.lot_risk_bound + 2 * len(account.positions) * self.min_position_margin
        return account.collateral - account.position_cost - risk

    def update_lot_risk_bound(self, market: Market) -> None:
        bound = 2 * (market.mark + abs(market.funding_index) // PPM + 2)
        if bound > self.lot_risk_bound:
            self.lot_risk_bound = 2 * bound
            for account in self.accounts.values():
                self.note_risk(account)

    def note_risk(self, account: Account) -> None:
        if self.get_margin_bound(account) < 0:
            self.risky_accounts.add(account)

    def compute_equity(self, account: Account) -> int:
        equity = account.collateral
        for index, position in account.positions.items():
            market = self.markets[index]
            equity += position.get_profit(market.mark)
            equity -= apply_rate(position.size, market.funding_index - position.funding_index)
        return equity

    def has_equity(self, account: Account, amount: int) -> bool:
        return self.get_margin_bound(account) >= amount or self.compute_equity(account) >= amount

    def sum_initial_margin(self, sizes: dict[int, int]) -> int:
        """`sizes` is by market index."""
        margins = (abs(size) * self.markets[index].get_lot_initial() for index, size in sizes.items() if size)
        return sum(max(margin, 2 * self.min_position_margin) for margin in margins)

    def compute_maintenance_margin(self, account: Account) -> int:
        return sum(
            max(abs(position.size) * self.markets[index].get_lot_maintenance(), self.min_position_margin)
            for index, position in account.positions.items()
        )

    def compute_free_margin(self, account: Account) -> int:
        sizes = {index: position.size for index, position in account.positions.items()}
        return self.compute_equity(account) - self.sum_initial_margin(sizes)

    def settle_party(self, order: Order, price: int, lots: int, fee: int) -> Event:
        """Settles one side of a fill and returns its FillParty."""
        account, market = order.account, order.market
        position, realized_profit, funding_payment = order.apply_fill(price, lots, fee)
        old_size = position.size - SIGNS[order.side] * lots
        if old_size == 0:
            market.positions[account.id] = position
            self.position_count += 1
        elif position.size == 0:
            del market.positions[account.id]
            self.position_count -= 1
        market.open_interest += max(position.size, 0) - max(old_size, 0)
        self.insurance_fund += fee
        self.funding_balance += funding_payment
        if account.last_fill_height != self.height:
            account.previous_fill_height, account.last_fill_height = account.last_fill_height, self.height
        self.note_risk(account)
        amounts = map(encode_amount, (position.size, fee, realized_profit, funding_payment))
        identity = (order.id, order.client_order_id, order.open_quantity)
        return (*account.stamp_event(), *identity, *amounts, account.previous_fill_height)

    def emit_fill(self, kind: int, maker: Order, taker: Order, lots: int, fees: tuple[int, int]) -> None:
        self.last_trade_id += 1
        trade = (EVENT["Fill"], self.last_trade_id, kind, taker.market.index, taker.side, maker.price, lots)
        maker_party = self.settle_party(maker, maker.price, lots, fees[0])
        self.events.append(trade + maker_party + self.settle_party(taker, maker.price, lots, fees[1]))
