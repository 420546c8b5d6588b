"""Derives from proven records the figures that the state does not store, as docs/exchange-rules.md specifies them."""

import bisect
from dataclasses import replace

from furrow import state_tables as tables
from furrow.events import MarketStatus
from furrow.genesis import Genesis
from furrow.query_results import Position

PARTS_PER_MILLION = 1_000_000
MAX_PRICE = 1_000_000_000
MAX_NET_DEPOSITS = 9 * 10**18
STALE_RAMP_S = 3600
LOSS_BUDGET_PERIOD_MS = 86_400_000
# An allowance is counted in points, and refilled once per period.
PERIOD_MS = 250
PERIODS_PER_SECOND = 4
PERIODS_PER_MINUTE = 240
POINTS_PER_ACTION = 40
INITIAL_ACTIONS = 50
MIN_CAPACITY_ACTIONS = 256
BURST_ACTIONS_PER_EARNED_POINT = 100
MAX_BURST_ACTIONS = 950


def saturate_amount(value: int) -> int:
    return max(-(1 << 63), min(value, (1 << 63) - 1))


def _apply_rate(value: int, rate_ppm: int) -> int:
    """Rounds towards positive infinity."""
    return -(-value * rate_ppm // PARTS_PER_MILLION)


def convert_micros(genesis: Genesis, micros: int) -> int:
    """Returns millionths of a coin in units of collateral."""
    return min(_apply_rate(10**genesis.exchange.collateral_decimals, micros), MAX_NET_DEPOSITS)


class MarketValuation:
    """The prices of one market, and what they imply for a position."""

    def __init__(self, genesis: Genesis, index: int, record: tables.Market) -> None:
        self.config = genesis.exchange.markets[index]
        if record.mark_price == 0:
            price = self.config.initial_price
            is_stale = bool(genesis.exchange.oracle_keys) and not genesis.is_initial_price_tradable
            record = replace(record, mark_price=price, oracle_price=price, is_stale=is_stale)
        self.record = record
        self._min_margin = convert_micros(genesis, genesis.resource_prices.min_position_margin_micros)

    def get_status(self) -> MarketStatus:
        if self.record.is_delisted or self.record.is_halted:
            return "delisted" if self.record.is_delisted else "halted"
        if self.record.is_stale:
            return "stale"
        tolerance = _apply_rate(self.record.mark_price, self.config.maintenance_margin_ppm) // 4
        if abs(self.record.oracle_price - self.record.mark_price) > tolerance:
            return "mark_lagging"
        return "disputed" if self.record.is_disputed else "active"

    def predict_funding_rate_ppm(self, details: tables.MarketDetails) -> int:
        if self.record.is_stale or details.sample_count == 0:
            return 0
        magnitude = abs(details.premium_sum_ppm) // details.sample_count
        return magnitude if details.premium_sum_ppm > 0 else -magnitude

    def compute_unrealized_profit(self, position: tables.Position) -> int:
        return position.size * self.record.mark_price - _get_signed_cost(position)

    def compute_unsettled_funding(self, position: tables.Position) -> int:
        return _apply_rate(position.size, self.record.funding_index - position.funding_index)

    def compute_initial_margin(self, size: int, max_leverage: int | None) -> int:
        price, distance = self.record.mark_price, self.record.oracle_price - self.record.mark_price
        stale_margin = price * min(self.record.stale_seconds, STALE_RAMP_S) // STALE_RAMP_S
        lag = max(0, -distance if size > 0 else distance)
        lot_margin = _apply_rate(price, self.config.initial_margin_ppm) + stale_margin
        if max_leverage:
            lot_margin = max(lot_margin, -(-price // max_leverage))
        return max(abs(size) * (lot_margin + lag), 2 * self._min_margin)

    def compute_maintenance_margin(self, size: int, price: int | None = None) -> int:
        lot_margin = _apply_rate(price or self.record.mark_price, self.config.maintenance_margin_ppm)
        return max(abs(size) * lot_margin, self._min_margin)

    def describe_position(self, position: tables.Position, surplus: int) -> Position:
        """`surplus` is the account's equity minus its maintenance margin."""
        return Position(
            position.market_index,
            position.size,
            saturate_amount(_get_signed_cost(position)),
            saturate_amount(self.compute_unrealized_profit(position)),
            saturate_amount(self.compute_unsettled_funding(position)),
            self._find_liquidation_price(position.size, surplus),
        )

    def _find_liquidation_price(self, size: int, surplus: int) -> int | None:
        available = surplus + self.compute_maintenance_margin(size) - size * self.record.mark_price

        def has_margin(price: int) -> bool:
            return available + size * price >= self.compute_maintenance_margin(size, price)

        prices = range(1, MAX_PRICE + 1) if size > 0 else range(MAX_PRICE, 0, -1)
        if has_margin(prices[0]) or not has_margin(prices[-1]):
            return None
        return prices[bisect.bisect_left(prices, True, key=has_margin)]


def _get_signed_cost(position: tables.Position) -> int:
    return position.cost if position.size > 0 else -position.cost


def compute_allowance(
    genesis: Genesis, account: tables.Account, equity: int, time_ms: int, rules_version: int
) -> tuple[int, int, int]:
    """Returns the remaining allowance, its capacity and its refill per minute, in actions."""
    max_capacity = genesis.exchange.limits.max_actions_per_second * POINTS_PER_ACTION
    earnings = max_refill = max_capacity // PERIODS_PER_SECOND
    if rate_price := convert_micros(genesis, genesis.resource_prices.collateral_per_action_rate_micros):
        earnings = max(0, min(POINTS_PER_ACTION // PERIODS_PER_SECOND * equity // rate_price, max_refill))
    has_entry_fee = account.collateral >= convert_micros(genesis, genesis.resource_prices.entry_fee_micros)
    refill = min(earnings + bool(account.has_position or has_entry_fee), max_refill)
    burst_actions = INITIAL_ACTIONS + min(BURST_ACTIONS_PER_EARNED_POINT * earnings, MAX_BURST_ACTIONS)
    capacity = burst_actions * POINTS_PER_ACTION + PERIODS_PER_MINUTE * (1 + earnings)
    capacity = min(max(capacity, MIN_CAPACITY_ACTIONS * POINTS_PER_ACTION), max_capacity)
    period_count = (time_ms // PERIOD_MS - account.allowance_period) % (1 << 32)
    kept_points = MIN_CAPACITY_ACTIONS * POINTS_PER_ACTION if rules_version >= 6 else 0
    stored = account.allowance_points
    points = min((-1 - stored if stored < 0 else max(capacity - stored, kept_points)) + refill * period_count, capacity)
    return points // POINTS_PER_ACTION, capacity // POINTS_PER_ACTION, PERIODS_PER_MINUTE * refill // POINTS_PER_ACTION


def compute_withdrawable_amount(genesis: Genesis, equity: int, margin: int, order_count: int) -> int:
    """`margin` is the initial margin of the positions and the orders. `order_count` includes trigger orders."""
    order_equity = order_count * convert_micros(genesis, genesis.resource_prices.equity_per_order_micros)
    return saturate_amount(max(0, equity - max(margin, order_equity)))


def compute_loss_budget(account: tables.Account, equity: int, time_ms: int, rules_version: int) -> int:
    """Returns how much the account's trade keys may still lose."""
    limit = saturate_amount(max(0, equity) * account.trade_key_loss_limit_ppm // PARTS_PER_MILLION)
    if rules_version >= 6:
        sums = [
            (account.trade_key_loss, account.trade_key_loss_time_ms),
            (account.earlier_key_loss, account.earlier_key_loss_time_ms),
        ]
        return max(0, limit - sum(loss for loss, loss_ms in sums if time_ms < loss_ms + LOSS_BUDGET_PERIOD_MS))
    elapsed_ms = min(time_ms - account.trade_key_loss_time_ms, LOSS_BUDGET_PERIOD_MS)
    refill = max(limit, account.trade_key_loss) * elapsed_ms // LOSS_BUDGET_PERIOD_MS
    return max(0, limit - max(0, account.trade_key_loss - refill))
