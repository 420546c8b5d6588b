"""The checks of the certified events that need no model: solvency and sequence numbers."""

import marshal
from functools import cache

from .cluster import get_worker_cluster
from .codec import Record
from .events import MARKET_STATUS, list_events
from .model.block_order import Request
from .oracle_prices import OraclePrices, list_price_updates
from .sequences import check_sequence_ranges, list_sequence_ranges
from .solvency import MONEY_EVENTS, Ledger
from .summary import Summary


def reduce_receipts(block: Record, requests: list[Request], receipts: bytes) -> bytes:
    """Returns an element of the argument of check_events."""
    events = list(list_events(receipts))
    money_events = [event for event in events if event["type"] in MONEY_EVENTS]
    fields = block["height"], block["time_ms"], block["rules_version"]
    return marshal.dumps((*fields, list_price_updates(requests, receipts), money_events, list_sequence_ranges(events)))


@cache
def _get_process_state() -> tuple[Ledger, OraclePrices, dict[int, int]]:
    """Returns the ledger, the oracle prices and the last sequence numbers."""
    config = get_worker_cluster().chain.genesis["exchange"]
    oracle = OraclePrices(config)
    return Ledger(config, Summary(), oracle.prices), oracle, {}


def check_events(reduced_receipts: list[bytes]) -> None:
    """Call it for all blocks in order, and then finish_event_checks, in one new worker process."""
    (ledger, oracle, last_numbers), chain = _get_process_state(), get_worker_cluster().chain
    for height, time_ms, rules_version, updates, money_events, sequence_ranges in map(marshal.loads, reduced_receipts):
        if update := chain.get_exchange_update(ledger.height):
            oracle.apply_update(update)
            ledger.update_markets(oracle.configs)
        oracle.delisted_markets.update(
            event["market"] for event in money_events if event.get("status") == MARKET_STATUS["delisted"]
        )
        oracle.apply_block(time_ms, rules_version, updates)
        ledger.apply_block(height, rules_version, money_events)
        check_sequence_ranges(height, sequence_ranges, last_numbers, ledger.summary)


def finish_event_checks() -> Summary:
    ledger, *_ = _get_process_state()
    ledger.check_total_equity()
    return ledger.summary
