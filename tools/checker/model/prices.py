"""Oracle reports, mark prices and funding."""

from ..codec import Record
from .book import Book
from .state import BUY, EVENT, MAX_PRICE, PPM, SELL, SIGNS, Market, Order, apply_rate, clamp_value, encode_amount

MAX_FUNDING_INDEX = 2**61
ORACLE_TOLERANCE_PPM = 20_000
SAMPLE_ORDERS_PER_MARKET = 128
SAMPLE_BUDGET_PER_BLOCK = 16_000
MAX_SAMPLE_WEIGHT = 1000


def _divide_truncated(dividend: int, divisor: int) -> int:
    return dividend // divisor if dividend >= 0 else -(-dividend // divisor)


def _agrees_with(price: int, reference_price: int) -> bool:
    return abs(price - reference_price) <= apply_rate(reference_price, ORACLE_TOLERANCE_PPM)


class Prices(Book):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.total_weight = 0
        self.sample_budget = 0
        self.funding_time_ms = 0

    def update_oracle_prices(
        self, signer: bytes, action_index: int, publish_time_ms: int, prices: list[Record]
    ) -> str | None:
        if signer not in self.config["oracle_keys"]:
            return "unauthorized"
        if publish_time_ms > self.now_ms + self.config["max_oracle_age_ms"]:
            return "invalid_time"
        if len(prices) > len(self.markets):
            return "too_many_prices"
        for entry in prices:
            if entry["market"] >= len(self.markets):
                return "unknown_market"
            if not 1 <= entry["price"] <= MAX_PRICE:
                return "invalid_price"
        for entry in prices:
            market = self.markets[entry["market"]]
            if publish_time_ms > market.reports.get(signer, (0, 0))[1]:
                market.reports[signer], market.has_new_report = (entry["price"], publish_time_ms), True
        self.events.append((EVENT["OraclePricesAccepted"], action_index))
        return None

    def evaluate_reports(self, market: Market) -> None:
        max_age_ms, majority = self.config["max_oracle_age_ms"], len(self.config["oracle_keys"]) // 2 + 1
        reports = sorted(report for report in market.reports.values() if report[1] + max_age_ms >= self.now_ms)
        if len(reports) < majority:
            return
        median = (reports[(len(reports) - 1) // 2][0] + reports[len(reports) // 2][0]) // 2
        times_ms = sorted(time_ms for price, time_ms in reports if _agrees_with(price, median))
        if len(times_ms) >= majority:
            market.mark, market.valid_until_ms = median, times_ms[-majority] + max_age_ms
        elif sum(not _agrees_with(price, market.mark) for price, _ in reports) >= majority:
            market.valid_until_ms = -1

    def update_mark_prices(self) -> None:
        for market in self.markets:
            previous = (market.mark, market.is_fresh)
            if market.has_new_report:
                market.has_new_report = False
                self.evaluate_reports(market)
            market.is_fresh = self.now_ms <= market.valid_until_ms
            if (market.mark, market.is_fresh) != previous:
                market.is_stale = not market.is_fresh
                self.update_lot_risk_bound(market)
                self.events.append((EVENT["MarkPriceUpdated"], market.index, market.mark, int(market.is_stale)))

    def has_margin(self, order: Order, distance: int) -> bool:
        """`distance` is how far the order's price is beyond the mark price."""
        required = order.account.order_margin * (distance + order.market.get_lot_initial())
        return bool(order.is_reduce_only) or self.compute_free_margin(order.account) * order.margin_per_lot >= required

    def compute_impact_distance(self, market: Market, side: int, max_order_id: int) -> int:
        """Returns how far the side's impact price is beyond the mark price, or 0."""
        missing_notional = self.convert_micros(market.config["impact_notional_micros"])
        max_key = SIGNS[side] * market.mark + market.get_lot_initial() // 2
        keys = (key for key in reversed(market.level_keys[side]) if key <= max_key)
        order_count = 0
        for key in keys:
            if (distance := key - SIGNS[side] * market.mark) <= 0:
                break
            for order in market.levels[key].values():
                order_count += 1
                if order_count > SAMPLE_ORDERS_PER_MARKET:
                    if self.sample_budget == 0:
                        return 0
                    self.sample_budget -= 1
                if order.id <= max_order_id and not self.check_fillable(order) and self.has_margin(order, distance):
                    missing_notional -= order.price * order.open_quantity
                if missing_notional <= 0:
                    return distance
        return 0

    def sample_premiums(self, elapsed_ms: int, max_order_id: int) -> None:
        weight = min(elapsed_ms, MAX_SAMPLE_WEIGHT)
        self.total_weight += weight
        self.sample_budget = SAMPLE_BUDGET_PER_BLOCK
        for market in self.markets:
            for side in (BUY, SELL):
                if not market.is_stale and market.is_crossed_by(1 - side, market.mark):
                    max_ppm = min(market.config["max_funding_rate_ppm"], market.config["maintenance_margin_ppm"] // 2)
                    premium_ppm = self.compute_impact_distance(market, side, max_order_id) * PPM // market.mark
                    market.premium_sum += weight * SIGNS[side] * min(max_ppm, premium_ppm)

    def is_funding_due(self) -> bool:
        interval_ms: int = self.config["funding_interval_ms"]
        return self.now_ms // interval_ms > self.funding_time_ms // interval_ms

    def apply_funding(self) -> None:
        for market in self.markets:
            if not market.is_stale:
                rate_ppm = _divide_truncated(market.premium_sum, max(1, self.total_weight))
                index = market.funding_index + rate_ppm * market.mark
                market.funding_index = clamp_value(index, -MAX_FUNDING_INDEX, MAX_FUNDING_INDEX)
                self.update_lot_risk_bound(market)
                amounts = map(encode_amount, (rate_ppm, market.funding_index))
                self.events.append((EVENT["FundingApplied"], market.index, *amounts))
            market.premium_sum = 0
        self.total_weight, self.funding_time_ms = 0, self.now_ms
