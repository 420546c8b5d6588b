"""Reads certified events."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from .codec import Record, decode_concatenation
from .schema import ENUMERATIONS, get_indexes

FILL_KIND = get_indexes(ENUMERATIONS["FillKind"])
MARKET_STATUS = get_indexes(ENUMERATIONS["MarketStatus"])
# What a pending result must leave 0.
SEQUENCE_FIELDS = {
    "order_id",
    "old_order_id",
    "trade_id",
    "sequence",
    "trigger_id",
    "withdrawal_id",
    "account_sequence",
}

Levels = Counter[tuple[int, int]]  # A book's quantities, or their changes, by side and price.


def list_events(receipts: bytes) -> Iterator[Record]:
    for receipt in decode_concatenation("Receipt", receipts):
        yield from decode_concatenation("Event", receipt["encoded_events"])


def list_account_stamps(event: Record) -> list[Record]:
    if event["type"] == "Fill":
        return [event["maker"]["account"], event["taker"]["account"]]
    if event["type"] == "UnknownEvent":
        return list(event["accounts"])
    return [event[name] for name in ("account", "recipient") if event.get(name)]


def has_sequence_numbers(record: Record) -> bool:
    return any(
        has_sequence_numbers(value) if isinstance(value, dict) else name in SEQUENCE_FIELDS and value
        for name, value in record.items()
    )


def sum_book_changes(events: Iterable[Record]) -> defaultdict[int, Levels]:
    """Returns the net changes by market."""
    changes: defaultdict[int, Levels] = defaultdict(Counter)
    for event in events:
        if event["type"] in ("OrderPlaced", "OrderReplaced"):
            changes[event["market"]][event["side"], event["price"]] += event["resting_quantity"]
        if event["type"] == "OrderReplaced":
            changes[event["market"]][event["side"], event["old_price"]] -= event["old_resting_quantity"]
        elif event["type"] in ("OrderCancelled", "OrderReduced"):
            changes[event["market"]][event["side"], event["price"]] -= event["cancelled_quantity"]
        elif event["type"] == "Fill" and event["kind"] != FILL_KIND["deleverage"]:
            changes[event["market"]][1 - event["taker_side"], event["price"]] -= event["quantity"]
    return changes
