"""The oracle prices, which no event reports, from the price updates that the certified receipts accept."""

from .codec import Record, decode_concatenation
from .earlier_oracle_prices import update_earlier_price
from .model.block_order import SYSTEM_ACTIONS, Request
from .model.changes import list_market_updates
from .model.oracles import Reports

# Whether it precedes its block's evaluation of the reports, the signer, publish_time_ms and the prices.
PriceUpdate = tuple[bool, bytes, int, list[Record]]


def list_price_updates(requests: list[Request], receipts: bytes) -> list[PriceUpdate]:
    if not any(name == "UpdateOraclePrices" for request in requests for name, _ in request[-1]):
        return []
    requests_by_id, is_early = {request[0]: request for request in requests}, True
    updates: list[PriceUpdate] = []
    for receipt in decode_concatenation("Receipt", receipts):
        if receipt["request_id"] not in requests_by_id:
            continue
        *_, signer, owner, actions = requests_by_id[receipt["request_id"]]
        names = {name for name, _ in actions}
        is_early = is_early and signer == owner and names <= SYSTEM_ACTIONS
        if "UpdateOraclePrices" in names:
            for event in decode_concatenation("Event", receipt["encoded_events"]):
                if event["type"] == "OraclePricesAccepted":
                    publish_time_ms, prices = actions[event["action_index"]][1]
                    updates.append((is_early, signer, publish_time_ms, prices))
    return updates


class OraclePrices:
    def __init__(self, config: Record) -> None:
        """`config` is the JSON form of the exchange's parameters, in any format_version."""
        self.oracle_count, self.max_age_ms = len(config["oracle_keys"]), int(config["max_oracle_age_ms"])
        self.configs: list[Record] = []
        self.prices: list[int] = []
        self.reports: list[Reports] = []
        self.late_updates: list[PriceUpdate] = []
        self.updated_markets: set[int] = set()  # The next block evaluates their reports.
        self.delisted_markets: set[int] = set()
        for market in config["markets"]:
            self.add_market(market | {"symbol": market["symbol"].encode()})

    def add_market(self, config: Record) -> None:
        rates_ppm = int(config["maintenance_margin_ppm"]), config.get("oracle_tolerance_ppm", 50_000)
        self.configs.append(config)
        self.prices.append(int(config["initial_price"]))
        self.reports.append(Reports(self.oracle_count // 2 + 1, self.max_age_ms, *rates_ppm))

    def apply_update(self, update: Record) -> None:
        """A closing block has no requests, so there are no `late_updates` beyond it."""
        for config in update["add_markets"]:
            self.add_market(config)
        for index, members in list_market_updates(self.configs, update):
            self.configs[index] = self.configs[index] | members
            self.reports[index].set_parameters(self.configs[index])
            self.updated_markets.add(index)
            if "delisting_time_ms" in members:
                self.delisted_markets.discard(index)
        if update["add_oracle_keys"] or update["remove_oracle_keys"]:
            self.oracle_count += len(update["add_oracle_keys"]) - len(update["remove_oracle_keys"])
            self.updated_markets.update(range(len(self.reports)))
            for reports in self.reports:
                reports.replace_oracles(self.oracle_count, update["remove_oracle_keys"])

    def apply_block(self, time_ms: int, rules_version: int, updates: list[PriceUpdate]) -> None:
        """The rules of version 3 also stand for those of earlier versions."""
        reported_markets, self.updated_markets = self.updated_markets, set()
        for _, signer, publish_time_ms, prices in self.late_updates + [update for update in updates if update[0]]:
            for entry in prices:
                reports = self.reports[market := entry["market"]]
                if (
                    rules_version <= 4
                    and signer in reports.oracles
                    and reports.oracles[signer].publish_ms == publish_time_ms
                ):
                    continue
                reported_markets.add(market)
                reports.store_report(signer, entry["price"], publish_time_ms, self.prices[market], time_ms)
        self.late_updates = [update for update in updates if not update[0]]
        for market in reported_markets - self.delisted_markets:
            if (reports := self.reports[market]).has_new_report:
                reports.has_new_report = False
                self.prices[market] = (
                    reports.update_price(self.prices[market], time_ms, self.oracle_count, rules_version)
                    if rules_version > 4
                    else update_earlier_price(reports, self.prices[market], time_ms, rules_version <= 3)
                )
