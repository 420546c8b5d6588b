"""Oracle prices and funding."""

from itertools import islice

from ..codec import Record
from ..events import MARKET_STATUS
from ..valuation import PPM
from .loss_budget import compute_budgeted_loss, compute_fill_loss, is_budgeted
from .matching import Matching
from .state import (
    ACTIVE,
    BUY,
    EVENT,
    FULL_MARGIN_STALE_SECONDS,
    MAX_PRICE,
    SELL,
    SIGNS,
    Market,
    clamp_value,
    divide_truncated,
    encode_amount,
)

MAX_FUNDING_INDEX = 2**61
MAX_SAMPLED_LEVEL_COUNT = 1000
MAX_SAMPLED_ORDER_COUNT = 2000


class Prices(Matching):
    def __init__(self, config: Record) -> None:
        super().__init__(config)
        self.next_price_update_ms = 0
        self.changed_markets: set[Market] = set()  # Each whose status may have changed, or whose two prices differ.
        self.deferred_samples: set[Market] = set()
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
            # No report is far from itself.
            reference_price = entry["price"] if self.rules_version >= 6 and market.is_delisted else market.oracle
            market.reports.store_report(signer, entry["price"], publish_time_ms, reference_price, self.now_ms)
        self.next_price_update_ms = 0
        self.events.append((EVENT["OraclePricesAccepted"], action_index))
        return None

    def emit_mark_price(self, market: Market) -> None:
        self.events.append((EVENT["MarkPriceUpdated"], market.index, market.mark, int(market.is_stale)))

    def apply_oracle_prices(self) -> None:
        if self.now_ms < self.next_price_update_ms:
            return
        changed_markets = [
            market for market in self.markets if not market.is_delisted and self.apply_oracle_price(market)
        ]
        self.changed_markets.update(changed_markets)
        self.update_lot_values(changed_markets)
        ends_ms = (
            market.reports.valid_until_ms for market in self.markets if not (market.is_stale or market.is_delisted)
        )
        self.next_price_update_ms = min(filter(None, ends_ms), default=2**64)

    def apply_oracle_price(self, market: Market) -> bool:
        """Returns whether the oracle price, the staleness or is_disputed changed."""
        old_oracle, old_mark, was_stale, was_disputed = market.oracle, market.mark, market.is_stale, market.is_disputed
        reports = market.reports
        if reports.has_new_report:
            reports.has_new_report = False
            oracle_count = len(self.config["oracle_keys"])
            market.set_oracle_price(reports.update_price(old_oracle, self.now_ms, oracle_count, self.rules_version))
            if reports.valid_until_ms:
                market.is_disputed = reports.update_disputes(old_oracle, market.oracle, self.now_ms)
        if reports.valid_until_ms:
            market.is_stale = self.now_ms > reports.valid_until_ms
        if (market.oracle, market.is_stale, market.is_disputed) == (old_oracle, was_stale, was_disputed):
            return False
        if not market.is_stale:
            market.stale_seconds = 0
        if market.open_interest == 0:
            market.mark = market.oracle
        if (market.mark, market.is_stale) != (old_mark, was_stale):
            self.emit_mark_price(market)
        return True

    def find_impact_price(self, market: Market, max_order_id: int) -> int:
        side = BUY if market.is_crossed_by(SELL, market.oracle + 1) else SELL
        makers = self.iterate_attached_orders(market, 1 - side, market.oracle + SIGNS[side])
        orders = (order for order in makers if order.id <= max_order_id)
        if self.rules_version < 6:
            orders = (order for order in orders if not self.try_detach_order(order))
        missing_notional = self.convert_micros(market.config["impact_notional_micros"])
        counted: dict[int, tuple[int, int]] = {}  # The lots and their loss, by account id.
        key_losses: dict[int, tuple[int, int]] = {}  # The budgeted loss and the exempt lots, by account id.
        prices = set()
        for order in islice(orders, MAX_SAMPLED_ORDER_COUNT):
            lots = order.open_quantity
            total_lots, loss = counted.get(order.account.id, (0, 0))
            total_lots += lots
            loss += compute_fill_loss(order, order.price, lots, market.config["maker_fee_ppm"])
            exceeds_position = order.is_reduce_only and total_lots > order.account.get_reducible(market, side)
            if exceeds_position or self.check_fillable(order) or not self.can_bear_loss(order, total_lots, loss):
                continue
            if is_budgeted(order):
                key_loss, used_lots = key_losses.get(order.account.id, (0, 0))
                exempt_lots = clamp_value(order.count_exempt_lots() - used_lots, 0, lots)
                key_loss += compute_budgeted_loss(
                    order, order.price, lots - exempt_lots, market.config["maker_fee_ppm"], True
                )
                if not self.has_loss_budget(order.account, key_loss):
                    continue
                key_losses[order.account.id] = key_loss, used_lots + exempt_lots
            counted[order.account.id] = total_lots, loss
            prices.add(order.price)
            missing_notional -= lots * order.price
            if missing_notional <= 0 or len(prices) == MAX_SAMPLED_LEVEL_COUNT:
                return order.price
        return market.oracle

    def sample_premium(self, market: Market, max_order_id: int) -> None:
        if market.get_status() == MARKET_STATUS["disputed"] and market not in self.deferred_samples:
            self.deferred_samples.add(market)
            return
        market.sample_count += 1
        if market.get_status() == ACTIVE:
            max_ppm = min(market.config["max_funding_rate_ppm"], market.config["maintenance_margin_ppm"] // 2)
            distance = self.find_impact_price(market, max_order_id) - market.oracle
            market.premium_sum += clamp_value(divide_truncated(distance * PPM, market.oracle), -max_ppm, max_ppm)

    def sample_markets(self, max_order_id: int) -> None:
        deferred_markets, self.deferred_samples = self.deferred_samples, set()
        for market in deferred_markets:
            self.sample_premium(market, max_order_id)
        count = len(self.markets)
        for turn in range(self.previous_ms * count // 1000, self.now_ms * count // 1000)[:count]:
            market = self.markets[turn % count]
            is_settled = market.mark == market.oracle and (market.is_stale or not market.is_disputed)
            if 0 < market.delisting_time_ms <= self.now_ms and is_settled:
                market.is_delisted = True
                self.changed_markets.add(market)
            max_seconds = self.config["max_stale_seconds"]
            if market.is_halted:
                max_seconds = min(max_seconds - 1, FULL_MARGIN_STALE_SECONDS) if self.rules_version >= 6 else 0
            is_counted = market.is_stale and not market.is_delisted and market.mark == market.oracle
            if is_counted and market.open_interest and market.stale_seconds < max_seconds:
                market.stale_seconds += 1
                self.update_lot_values([market])
            self.sample_premium(market, max_order_id)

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
