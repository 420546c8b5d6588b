"""Reads certified events."""

from collections import Counter
from collections.abc import Iterator

from .codec import Record, decode_concatenation
from .schema import ENUMERATIONS, get_indexes

FILL_KIND = get_indexes(ENUMERATIONS["FillKind"])
MARKET_STATUS = get_indexes(ENUMERATIONS["MarketStatus"])


def list_events(receipts: bytes) -> Iterator[Record]:
    for receipt in decode_concatenation("Receipt", receipts):
        yield from decode_concatenation("Event", receipt["encoded_events"])


def list_account_stamps(event: Record) -> list[Record]:
    if event["type"] == "Fill":
        return [event["maker"]["account"], event["taker"]["account"]]
    return [event[name] for name in ("account", "recipient") if event.get(name)]


def sum_book_changes(events: list[Record], market: int) -> dict[tuple[int, int], int]:
    """Returns the net change of quantity by side and price, without the levels where it is 0."""
    changes: Counter[tuple[int, int]] = Counter()
    for event in events:
        if event.get("market") != market:
            continue
        if event["type"] in ("OrderPlaced", "OrderReplaced"):
            changes[event["side"], event["price"]] += event["resting_quantity"]
            changes[event["side"], event.get("old_price", 0)] -= event.get("old_resting_quantity", 0)
        elif event["type"] == "OrderCancelled":
            changes[event["side"], event["price"]] -= event["cancelled_quantity"]
        elif event["type"] == "Fill" and event["kind"] != FILL_KIND["deleverage"]:
            changes[1 - event["taker_side"], event["price"]] -= event["quantity"]
    return {level: change for level, change in changes.items() if change}
