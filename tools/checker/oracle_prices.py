"""The oracle prices, which no event reports, from the price updates that the certified receipts accept."""

from .codec import Record, decode_concatenation
from .model.block_order import SYSTEM_ACTIONS, Request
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
        majority, max_age_ms = len(config["oracle_keys"]) // 2 + 1, int(config["max_oracle_age_ms"])
        markets = config["markets"]
        self.prices = [int(market["initial_price"]) for market in markets]
        self.reports = [Reports(majority, max_age_ms, int(market["maintenance_margin_ppm"])) for market in markets]
        self.late_updates: list[PriceUpdate] = []

    def apply_block(self, time_ms: int, rules_version: int, updates: list[PriceUpdate]) -> None:
        """The rules of version 3 also stand for those of earlier versions."""
        is_version3, reported_markets = rules_version <= 3, set()
        for _, signer, publish_time_ms, prices in self.late_updates + [update for update in updates if update[0]]:
            for entry in prices:
                reported_markets.add(market := entry["market"])
                self.reports[market].store_report(
                    signer, entry["price"], publish_time_ms, self.prices[market], time_ms, is_version3
                )
        self.late_updates = [update for update in updates if not update[0]]
        for market in reported_markets:
            if (reports := self.reports[market]).has_new_report:
                reports.has_new_report = False
                self.prices[market] = reports.update_price(self.prices[market], time_ms, is_version3)
