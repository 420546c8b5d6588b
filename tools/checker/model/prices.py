"""Oracle prices and funding."""

from ..codec import Record
from ..valuation import PPM, apply_rate
from .book import Book
from .state import ACTIVE, BUY, EVENT, MAX_PRICE, SELL, SIGNS, Market, clamp_value, divide_truncated, encode_amount

MAX_FUNDING_INDEX = 2**61
ORACLE_TOLERANCE_PPM = 20_000
MAX_SAMPLED_LEVEL_COUNT = 1000
DISPUTE_ANSWER_DELAY_MS = 2000
COOLDOWN_FACTOR = 100


def _find_impact_price(market: Market, missing_notional: int, max_order_id: int) -> int:
    side = BUY if market.is_crossed_by(SELL, market.oracle + 1) else SELL
    level_count = 0
    for key in reversed(market.level_keys[side]):
        if key <= SIGNS[side] * market.oracle:
            break
        orders = market.levels[key].values()
        lots = sum([order.open_quantity for order in orders if order.id <= max_order_id])
        missing_notional -= abs(key) * lots
        level_count += lots > 0
        if missing_notional <= 0 or level_count == MAX_SAMPLED_LEVEL_COUNT:
            return abs(key)
    return market.oracle


def _agrees_with(price: int, reference_price: int) -> bool:
    return abs(price - reference_price) <= apply_rate(reference_price, ORACLE_TOLERANCE_PPM)


class Prices(Book):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.next_price_update_ms = 0
        self.changed_markets: set[Market] = set()  # Each whose status may have changed, or whose two prices differ.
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
                self.next_price_update_ms = 0
                may_dispute = market.valid_until_ms and self.now_ms >= market.cooldowns.get(signer, (0, 0))[0]
                if may_dispute and market.is_far(entry["price"]):
                    market.disputes.setdefault(signer, (self.now_ms, market.oracle))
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
            market.set_oracle_price(median)
            market.valid_until_ms = times_ms[-majority] + max_age_ms
        elif market.valid_until_ms and sum(not _agrees_with(price, market.oracle) for price, _ in reports) >= majority:
            market.valid_until_ms = -1

    def end_disputes(self, market: Market) -> None:
        max_age_ms = self.config["max_oracle_age_ms"]
        for signer, (open_ms, old_oracle) in list(market.disputes.items()):
            is_answered = (market.valid_until_ms or 0) > open_ms + DISPUTE_ANSWER_DELAY_MS + max_age_ms
            if is_answered or not market.is_far(market.reports[signer][0]):
                del market.disputes[signer]
                duration_ms = min(max(self.now_ms - open_ms, DISPUTE_ANSWER_DELAY_MS), max_age_ms)
                market.cooldowns[signer] = (self.now_ms + COOLDOWN_FACTOR * duration_ms, old_oracle)
        for signer, (_, old_oracle) in list(market.cooldowns.items()):
            if 2 * abs(market.oracle - old_oracle) > market.get_dispute_distance():
                del market.cooldowns[signer]
        market.is_disputed = bool(market.disputes)

    def emit_mark_price(self, market: Market) -> None:
        self.events.append((EVENT["MarkPriceUpdated"], market.index, market.mark, int(market.is_stale)))

    def apply_oracle_prices(self) -> None:
        if self.now_ms < self.next_price_update_ms:
            return
        changed_markets = [market for market in self.markets if self.apply_oracle_price(market)]
        self.changed_markets.update(changed_markets)
        self.update_lot_values(changed_markets)
        ends_ms = (market.valid_until_ms for market in self.markets if market.valid_until_ms and not market.is_stale)
        self.next_price_update_ms = min(ends_ms, default=2**64)

    def apply_oracle_price(self, market: Market) -> bool:
        """Returns whether the oracle price, the staleness or is_disputed changed."""
        old_oracle, old_mark, was_stale, was_disputed = market.oracle, market.mark, market.is_stale, market.is_disputed
        if market.has_new_report:
            market.has_new_report = False
            self.evaluate_reports(market)
        if market.valid_until_ms:
            market.is_stale = self.now_ms > market.valid_until_ms
        self.end_disputes(market)
        if (market.oracle, market.is_stale, market.is_disputed) == (old_oracle, was_stale, was_disputed):
            return False
        if not market.is_stale:
            market.stale_seconds = 0
        if market.open_interest == 0:
            market.mark = market.oracle
        if (market.mark, market.is_stale) != (old_mark, was_stale):
            self.emit_mark_price(market)
        return True

    def sample_markets(self, max_order_id: int) -> None:
        count = len(self.markets)
        for turn in range(self.previous_ms * count // 1000, self.now_ms * count // 1000)[:count]:
            market = self.markets[turn % count]
            market.sample_count += 1
            if market.is_stale and market.open_interest and market.mark == market.oracle:
                market.stale_seconds = min(market.stale_seconds + 1, self.config["max_stale_seconds"])
                self.update_lot_values([market])
            elif market.get_status() == ACTIVE:
                max_ppm = min(market.config["max_funding_rate_ppm"], market.config["maintenance_margin_ppm"] // 2)
                notional = self.convert_micros(market.config["impact_notional_micros"])
                distance = _find_impact_price(market, notional, max_order_id) - market.oracle
                market.premium_sum += clamp_value(divide_truncated(distance * PPM, market.oracle), -max_ppm, max_ppm)

    def is_funding_due(self) -> bool:
        interval_ms: int = self.config["funding_interval_ms"]
        return self.now_ms // interval_ms > self.funding_time_ms // interval_ms

    def apply_funding(self) -> None:
        for market in self.markets:
            if not market.is_stale:
                rate_ppm = divide_truncated(market.premium_sum, max(1, market.sample_count))
                index = market.funding_index + rate_ppm * market.mark
                market.funding_index = clamp_value(index, -MAX_FUNDING_INDEX, MAX_FUNDING_INDEX)
                amounts = map(encode_amount, (rate_ppm, market.funding_index))
                self.events.append((EVENT["FundingApplied"], market.index, *amounts))
            market.premium_sum = market.sample_count = 0
        self.funding_time_ms = self.now_ms
        self.update_lot_values(self.markets)
