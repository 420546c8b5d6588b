"""Equity and margin. The model and the solvency ledger each keep their own portfolios with this arithmetic."""

from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Generic, NamedTuple, TypeVar

PPM = 1_000_000
UNIT_DRIFT = 2**24
# Over a drift d of at most one half, the exposure grows by a factor of at most e^d < 2. Equity minus a margin therefore
# changes by at most exposure * d / MAX_BOUNDED_DRIFT.
MAX_BOUNDED_DRIFT = UNIT_DRIFT // 2


def apply_rate(value: int, rate_ppm: int) -> int:
    return -(-value * rate_ppm // PPM)


class LotValues(NamedTuple):
    """What one lot of a market is worth and needs as margin."""

    mark: int
    funding_index: int
    maintenance: int
    long_initial: int = 0
    short_initial: int = 0
    long_lag: int = 0
    short_lag: int = 0


@dataclass(slots=True, eq=False)
class Position:
    size: int = 0
    cost: int = 0
    funding_index: int = 0
    base_lots: int = 0
    increase_time_ms: int = 0


@dataclass(slots=True, eq=False)
class Portfolio:
    id: int
    collateral: int = 0
    positions: dict[int, Position] = field(default_factory=dict)  # By market index.
    leverage_limits: dict[int, int] = field(default_factory=dict)  # Likewise.
    # Sums over the positions, which are exact while `drift` is the valuator's.
    drift: int = 0
    profit: int = 0
    initial_margin: int = 0
    maintenance_margin: int = 0
    exposure: int = 0  # At least the sum of |size| * mark at `drift`, plus that of each lot opened since.
    drift_limit: int = -1  # The drift up to which the portfolio is known to have its maintenance margin.


P = TypeVar("P", bound=Portfolio)


class Valuator(Generic[P]):
    """Revalues a portfolio only if the drift, a bound on how far all markets have moved, cannot decide a question."""

    def __init__(self, lot_values: list[LotValues], min_position_margin: int) -> None:
        self.lot_values = lot_values
        self.min_position_margin = min_position_margin
        self.drift = 0
        self._unchecked: set[P] = set()
        self._drift_limits: list[int] = []  # A heap of the keys of _portfolios_by_limit.
        self._portfolios_by_limit: dict[int, list[P]] = {}

    def set_lot_values(self, values_by_market: dict[int, LotValues]) -> None:
        step = 0
        for index, new in values_by_market.items():
            old, self.lot_values[index] = self.lot_values[index], new
            mark_change, funding_change, *margin_changes = (
                abs(left - right) for left, right in zip(old, new, strict=True)
            )
            change = mark_change + apply_rate(1, funding_change) + max(margin_changes)
            step = max(step, -(-change * UNIT_DRIFT // old.mark))
        self.drift += step

    def get_margins(self, market_index: int, size: int, max_leverage: int = 0) -> tuple[int, int]:
        """Returns the initial and the maintenance margin of a position."""
        if size == 0:
            return 0, 0
        mark, _, maintenance, long_initial, short_initial, long_lag, short_lag = self.lot_values[market_index]
        if max_leverage:
            own_initial = -(-mark // max_leverage)
            long_initial, short_initial = (
                max(long_initial, own_initial + long_lag),
                max(short_initial, own_initial + short_lag),
            )
        initial, maintenance = (
            (size * long_initial, size * maintenance) if size > 0 else (-size * short_initial, -size * maintenance)
        )
        least = self.min_position_margin
        return initial if initial > 2 * least else 2 * least, maintenance if maintenance > least else least

    def add_position(self, portfolio: P, market_index: int, position: Position, sign: int) -> None:
        """Adds the position to the portfolio's sums, except for the exposure. A `sign` of -1 subtracts it."""
        size, values = position.size, self.lot_values[market_index]
        funding = size * (position.funding_index - values.funding_index) // PPM
        initial, maintenance = self.get_margins(market_index, size, portfolio.leverage_limits.get(market_index, 0))
        portfolio.profit += sign * (size * values.mark + funding - (position.cost if size > 0 else -position.cost))
        portfolio.initial_margin += sign * initial
        portfolio.maintenance_margin += sign * maintenance

    def change_position(self, portfolio: P, market_index: int, size_change: int, cost_change: int) -> Position:
        """Also sets the position's funding_index."""
        values = self.lot_values[market_index]
        if position := portfolio.positions.pop(market_index, None):
            self.add_position(portfolio, market_index, position, -1)
        else:
            position = Position()
        portfolio.exposure += max(0, abs(position.size + size_change) - abs(position.size)) * values.mark
        position.size += size_change
        position.cost += cost_change
        position.funding_index = values.funding_index
        if position.size:
            portfolio.positions[market_index] = position
            self.add_position(portfolio, market_index, position, 1)
        return position

    def set_leverage_limit(self, portfolio: P, market_index: int, max_leverage: int) -> None:
        portfolio.leverage_limits[market_index] = max_leverage
        portfolio.drift = -1
        self.compute_equity(portfolio)

    def compute_equity(self, portfolio: P) -> int:
        """Also makes the portfolio's margins exact."""
        if portfolio.drift != self.drift:
            portfolio.drift = self.drift
            portfolio.profit = portfolio.initial_margin = portfolio.maintenance_margin = portfolio.exposure = 0
            for index, position in portfolio.positions.items():
                self.add_position(portfolio, index, position, 1)
                portfolio.exposure += abs(position.size) * self.lot_values[index].mark
        return portfolio.collateral + portfolio.profit

    def get_equity_bound(self, portfolio: P) -> int:
        """Returns a lower bound of the equity. Minus one of the portfolio's margins, it bounds that difference."""
        if portfolio.exposure == 0:
            return portfolio.collateral
        if (drift := self.drift - portfolio.drift) > MAX_BOUNDED_DRIFT:
            return self.compute_equity(portfolio)
        return portfolio.collateral + portfolio.profit + -portfolio.exposure * drift // MAX_BOUNDED_DRIFT

    def has_equity(self, portfolio: P, amount: int) -> bool:
        return self.get_equity_bound(portfolio) >= amount or self.compute_equity(portfolio) >= amount

    def has_free_equity(self, portfolio: P, amount: int) -> bool:
        """Returns whether the equity exceeds the initial margin by at least `amount`."""
        # The drift does not bound the margin under a leverage limit.
        return (
            not portfolio.leverage_limits and self.get_equity_bound(portfolio) - portfolio.initial_margin >= amount
        ) or self.compute_equity(portfolio) - portfolio.initial_margin >= amount

    def compute_surplus_bound(self, portfolio: P) -> int:
        """Returns a lower bound of equity minus maintenance margin that is negative only if it is exact."""
        surplus = self.get_equity_bound(portfolio) - portfolio.maintenance_margin
        return surplus if surplus >= 0 else self.compute_equity(portfolio) - portfolio.maintenance_margin

    def request_check(self, portfolio: P) -> None:
        """Call it after each fill and each debit."""
        self._unchecked.add(portfolio)

    def list_shortfalls(self) -> list[P]:
        """Returns the portfolios that are below their maintenance margin, in no particular order."""
        while self._drift_limits and self._drift_limits[0] < self.drift:
            limit = heappop(self._drift_limits)
            self._unchecked.update(
                entry for entry in self._portfolios_by_limit.pop(limit) if entry.drift_limit == limit
            )
        shortfalls = []
        for portfolio in self._unchecked:
            if (surplus := self.compute_surplus_bound(portfolio)) < 0:
                shortfalls.append(portfolio)
            elif portfolio.exposure:
                limit = self.drift + surplus * MAX_BOUNDED_DRIFT // portfolio.exposure
                self._set_drift_limit(portfolio, min(limit, portfolio.drift + MAX_BOUNDED_DRIFT))
        self._unchecked = set(shortfalls)
        return shortfalls

    def _set_drift_limit(self, portfolio: P, limit: int) -> None:
        """Keeps a lower limit that is still ahead, so that a busy portfolio has few entries."""
        if not self.drift <= portfolio.drift_limit <= limit:
            portfolio.drift_limit = limit
            if limit not in self._portfolios_by_limit:
                heappush(self._drift_limits, limit)
            self._portfolios_by_limit.setdefault(limit, []).append(portfolio)
