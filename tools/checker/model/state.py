"""The model's records and the settlement of fills."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field

from ..codec import Record, encode_zigzag
from ..events import MARKET_STATUS
from ..schema import ENUMERATIONS, VARIANTS, get_indexes
from ..valuation import LotValues, Portfolio, Position, Valuator, apply_rate
from .oracles import Reports

# The values of an event in encoding order: unsigned integers, which are encoded as LEB128, and raw bytes.
Event = tuple[int | bytes, ...]

EVENT = get_indexes(VARIANTS["Event"])
CANCEL_REASON = get_indexes(ENUMERATIONS["CancelReason"])
REJECT_REASON = get_indexes(ENUMERATIONS["RejectReason"])
ACTIVE = MARKET_STATUS["active"]
MAX_RULES_VERSION = 6
BUY, SELL = 0, 1
SIGNS = (1, -1)
MAX_PRICE = 10**9
MAX_AMOUNT = 9 * 10**18
PERIOD_MS = 250
FULL_MARGIN_STALE_SECONDS = 3600


def clamp_value(value: int, low: int, high: int) -> int:
    return low if value < low else high if value > high else value


def divide_truncated(dividend: int, divisor: int) -> int:
    return dividend // divisor if dividend >= 0 else -(-dividend // divisor)


def encode_amount(amount: int) -> int:
    return encode_zigzag(clamp_value(amount, -(2**63), 2**63 - 1)) if amount else 0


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
    is_from_trade_key: bool = False
    margin_per_lot: int = 0
    closing_lots: int = 0
    bracket_number: int = 0  # Common to an entry and its exits.
    cancel_scope: int | None = None  # Of the widest bulk cancel that has cancelled it. None while it is live.
    is_detached: bool = False
    is_placed_by_trade_key: bool = False
    exempt_lots: int = 0  # Of a fired order: its first lots to fill, which are outside the loss budget.
    owner_lots: int = 0  # As in Trigger, and also counted from its first lot.

    def count_exempt_lots(self) -> int:
        return max(0, self.exempt_lots - self.filled_quantity) if self.is_from_trade_key else 0

    def get_margin(self) -> int:
        return (self.open_quantity - self.closing_lots) * self.margin_per_lot

    def get_fillable_lots(self) -> int:
        if self.is_reduce_only:
            return min(self.open_quantity, self.account.get_reducible(self.market, self.side))
        return self.open_quantity

    def get_effective_price(self) -> int:
        market = self.market
        if self.side == BUY:
            return min(self.price, market.oracle + market.band_width)
        return max(self.price, market.oracle - market.band_width)


@dataclass(slots=True, eq=False)
class Account(Portfolio):
    orders: dict[int, Order] = field(default_factory=dict)  # By client_order_id.
    trigger_ids: dict[int, int] = field(default_factory=dict)  # Ascending, by client_order_id.
    sequence: int = 0
    order_margin: int = 0
    used_points: int = 0
    low_points: int | None = None  # In place of used_points.
    allowance_period: int = 0
    overdraft_points: int = 0
    live_order_count: int = 0
    trade_keys: frozenset[bytes] = frozenset()
    loss_limit_ppm: int = 100_000
    key_loss: int = 0
    key_loss_time_ms: int = 0
    earlier_key_loss: int = 0
    earlier_key_loss_time_ms: int = 0
    cancel_all_deadline_ms: int = 0
    last_fill_height: int = 0
    previous_fill_height: int = 0
    pass_index: int = -1  # In the order of first fills.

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
    is_stale: bool
    reports: Reports
    mark: int = 0
    oracle: int = 0
    band_width: int = 0
    mark_remainder: int = 0
    is_disputed: bool = False
    is_halted: bool = False
    is_delisted: bool = False
    delisting_time_ms: int = 0
    stale_seconds: int = 0
    reported_status: int = 0
    last_active_ms: int = 0  # While reported_status is not active.
    funding_index: int = 0
    premium_sum: int = 0
    sample_count: int = 0
    open_interest: int = 0
    # For each side, the accounts with a position, in the order of their last renewals.
    holders: list[OrderedDict[Account, None]] = field(default_factory=lambda: [OrderedDict(), OrderedDict()])
    # For each side, the ascending sign(side) * price of its levels, so the best is last; and each level's orders by id.
    level_keys: list[list[int]] = field(default_factory=lambda: [[], []])
    levels: dict[int, dict[int, Order]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.mark = self.config["initial_price"]
        self.set_oracle_price(self.mark)
        self.reported_status = self.get_status()

    def set_oracle_price(self, price: int) -> None:
        self.oracle, self.band_width = price, apply_rate(price, self.config["price_band_ppm"])

    def get_lot_maintenance(self) -> int:
        return apply_rate(self.mark, self.config["maintenance_margin_ppm"])

    def get_tolerance(self) -> int:
        return self.get_lot_maintenance() // 4

    def get_lot_gain(self, size: int) -> int:
        return self.oracle - self.mark if size > 0 else self.mark - self.oracle

    def get_lot_lag(self, size: int) -> int:
        return max(0, -self.get_lot_gain(size))

    def get_lot_values(self) -> LotValues:
        initial = apply_rate(self.mark, self.config["initial_margin_ppm"])
        initial += self.mark * min(self.stale_seconds, FULL_MARGIN_STALE_SECONDS) // FULL_MARGIN_STALE_SECONDS
        long_lag, short_lag = self.get_lot_lag(1), self.get_lot_lag(-1)
        initials = initial + long_lag, initial + short_lag
        return LotValues(self.mark, self.funding_index, self.get_lot_maintenance(), *initials, long_lag, short_lag)

    def check_restrictions(self, is_reduce_only: int) -> str | None:
        if self.is_delisted or (self.delisting_time_ms and not is_reduce_only):
            return "market_delisted"
        return "market_halted" if self.is_halted else None

    def get_status(self) -> int:
        if self.is_delisted or self.is_halted:
            return MARKET_STATUS["delisted" if self.is_delisted else "halted"]
        if self.is_stale:
            return MARKET_STATUS["stale"]
        if self.mark != self.oracle and abs(self.oracle - self.mark) > self.get_tolerance():
            return MARKET_STATUS["mark_lagging"]
        return MARKET_STATUS["disputed"] if self.is_disputed else ACTIVE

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
        self.equity_per_order = self.resource_prices["equity_per_order"]
        self.min_notional = self.resource_prices["min_notional"]
        bridge = config["bridge"] or {"keys": [config["bridge_key"]], "threshold": 1}
        self.bridge_keys: list[bytes] = bridge["keys"]
        self.bridge_threshold: int = bridge["threshold"]
        self.markets = [self.make_market(index, market) for index, market in enumerate(config["markets"])]
        lot_values = [market.get_lot_values() for market in self.markets]
        self.valuator: Valuator[Account] = Valuator(lot_values, self.resource_prices["min_position_margin"])
        self.accounts: dict[bytes, Account] = {}  # By owner key.
        self.visit_costs: list[int] = []  # By Account.pass_index: the units that a pass spends on the account.
        self.rules_version = MAX_RULES_VERSION  # Of the next block.
        self.signer = b""  # Of the executing request.
        self.height = 0
        self.now_ms = 0
        self.previous_ms = 0
        self.events: list[Event] = []
        self.last_trade_id = 0
        self.position_count = 0
        self.insurance_fund: int = config["initial_insurance_fund"]
        self.funding_balance = 0

    def make_market(self, index: int, config: Record) -> Market:
        oracle_keys, max_age_ms = self.config["oracle_keys"], self.config["max_oracle_age_ms"]
        rates_ppm = config["maintenance_margin_ppm"], config["oracle_tolerance_ppm"]
        is_stale = bool(oracle_keys) and not self.config["is_initial_price_tradable"]
        return Market(index, config, is_stale, Reports(len(oracle_keys) // 2 + 1, max_age_ms, *rates_ppm))

    def convert_micros(self, micros: int) -> int:
        return min(apply_rate(10 ** self.config["collateral_decimals"], micros), MAX_AMOUNT)

    def get_block_budget(self, count_per_second: int) -> int:
        return -(-count_per_second * min(self.now_ms - self.previous_ms, PERIOD_MS) // 1000)

    def update_lot_values(self, markets: Iterable[Market]) -> None:
        self.valuator.set_lot_values({market.index: market.get_lot_values() for market in markets})

    def apply_fill(self, order: Order, price: int, lots: int, fee: int) -> tuple[Position, int, int]:
        """Changes only the order, its account and its market. Returns the position, profit and funding payment."""
        account, market, sign = order.account, order.market, SIGNS[order.side]
        order.open_quantity -= lots
        order.filled_quantity += lots
        closed = closed_cost = funding_payment = 0
        if old := account.positions.get(market.index):
            funding_payment = apply_rate(old.size, market.funding_index - old.funding_index)
            closed = clamp_value(-sign * old.size, 0, lots)
            closed_cost = old.cost * closed // abs(old.size)
        realized_profit = -sign * (closed * price - closed_cost)
        account.collateral += realized_profit - fee - funding_payment
        cost_change = (lots - closed) * price - closed_cost
        position = self.valuator.change_position(account, market.index, sign * lots, cost_change)
        market.open_interest += max(position.size, 0) - max(position.size - sign * lots, 0)
        return position, realized_profit, funding_payment

    def index_position(self, order: Order, position: Position, old_size: int) -> None:
        account, market = order.account, order.market
        self.position_count += (position.size != 0) - (old_size != 0)
        position.base_lots = min(position.base_lots, abs(position.size)) if old_size * position.size > 0 else 0
        if abs(position.size) >= 2 * position.base_lots:
            position.base_lots = abs(position.size)
            market.holders[old_size < 0].pop(account, None)
            if position.size:
                market.holders[order.side][account] = None
        if SIGNS[order.side] * position.size > 0:
            position.increase_time_ms = self.now_ms
        if account.pass_index < 0:
            account.pass_index = len(self.visit_costs)
            self.visit_costs.append(1)
        self.visit_costs[account.pass_index] = 4 + len(account.positions) if account.positions else 1
        self.valuator.request_check(account)

    def settle_party(self, order: Order, price: int, lots: int, fee: int) -> Event:
        """Settles one side of a fill and returns its FillParty."""
        account = order.account
        position, realized_profit, funding_payment = self.apply_fill(order, price, lots, fee)
        self.index_position(order, position, position.size - SIGNS[order.side] * lots)
        self.insurance_fund += fee
        self.funding_balance += funding_payment
        if account.last_fill_height != self.height:
            account.previous_fill_height, account.last_fill_height = account.last_fill_height, self.height
        amounts = map(encode_amount, (position.size, fee, realized_profit, funding_payment))
        identity = (order.id, order.client_order_id, order.open_quantity)
        return (*account.stamp_event(), *identity, *amounts, account.previous_fill_height)

    def emit_fill(self, kind: int, maker: Order, taker: Order, lots: int, fees: tuple[int, int]) -> None:
        self.last_trade_id += 1
        trade = (EVENT["Fill"], self.last_trade_id, kind, taker.market.index, taker.side, maker.price, lots)
        maker_party = self.settle_party(maker, maker.price, lots, fees[0])
        self.events.append(trade + maker_party + self.settle_party(taker, maker.price, lots, fees[1]))
