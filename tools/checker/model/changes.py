"""The operators' changes of the exchange."""

from ..codec import Record
from .leverage import Leverage
from .liquidation import Liquidation
from .state import BUY, SELL, Market, clamp_value


def update_keys(keys: list[bytes], update: Record, role: str) -> list[bytes]:
    return [key for key in keys + update[f"add_{role}_keys"] if key not in update[f"remove_{role}_keys"]]


def list_market_updates(configs: list[Record], update: Record) -> list[tuple[int, Record]]:
    """Returns the index of each updated market, and the members that are set."""
    indexes = {config["symbol"]: index for index, config in enumerate(configs)}
    return [
        (indexes[entry["symbol"]], {name: value for name, value in entry.items() if value is not None})
        for entry in update["update_markets"]
    ]


class Changes(Leverage, Liquidation):
    def apply_update(self, update: Record) -> None:
        old_market_count, has_raised_margin = len(self.markets), False
        for config in update["add_markets"]:
            self.markets.append(market := self.make_market(len(self.markets), config))
            self.valuator.lot_values.append(market.get_lot_values())
        for index, members in list_market_updates([market.config for market in self.markets], update):
            old_rate_ppm = self.markets[index].config["maintenance_margin_ppm"]
            has_raised_margin |= index < old_market_count and members.get("maintenance_margin_ppm", 0) > old_rate_ppm
            self.update_market(self.markets[index], members)
        if update["add_oracle_keys"] or update["remove_oracle_keys"]:
            self.config["oracle_keys"] = update_keys(self.config["oracle_keys"], update, "oracle")
            for market in self.markets:
                market.reports.replace_oracles(len(self.config["oracle_keys"]), update["remove_oracle_keys"])
                if self.rules_version >= 6 and update["remove_oracle_keys"] and market.reports.valid_until_ms:
                    market.reports.valid_until_ms = -1
        bridge = update_keys(self.bridge_keys, update, "bridge"), update["bridge_threshold"] or self.bridge_threshold
        if bridge != (self.bridge_keys, self.bridge_threshold):
            (self.bridge_keys, self.bridge_threshold), self.deposit_approvals = bridge, {}
        if update["deposit_id_floor"] is not None:
            self.highest_evicted_deposit_id = update["deposit_id_floor"]
        self.next_price_update_ms = 0
        if has_raised_margin:
            self.start_pass()

    def update_market(self, market: Market, members: Record) -> None:
        market.config = config = market.config | members
        market.is_halted = members.get("is_halted", market.is_halted)
        if "delisting_time_ms" in members:
            market.delisting_time_ms, market.is_delisted = members["delisting_time_ms"], False
        max_sum = market.sample_count * min(config["max_funding_rate_ppm"], config["maintenance_margin_ppm"] // 2)
        market.premium_sum = clamp_value(market.premium_sum, -max_sum, max_sum)
        market.reports.set_parameters(config)
        market.set_oracle_price(market.oracle)
        self.changed_markets.add(market)
        self.update_lot_values([market])

    def cancel_delisted_orders(self) -> None:
        for market in [market for market in self.markets if market.is_delisted]:
            for side in (BUY, SELL):
                while self.cancel_budget and market.level_keys[side]:
                    self.cancel_open_order(market.get_best_order(side), "market_delisted")
                    self.cancel_budget -= 1
            queue = sorted(
                (trigger.compute_overshoot(0) < 0, -trigger.compute_overshoot(0), trigger_id)
                for trigger_id, trigger in self.triggers.items()
                if trigger.info["market"] == market.index and trigger.info["quantity"] != 0
            )
            for *_, trigger_id in queue[: self.cancel_budget]:
                self.cancel_trigger(self.triggers[trigger_id], "market_delisted")
                self.cancel_budget -= 1
