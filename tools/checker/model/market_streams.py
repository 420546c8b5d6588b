"""The MarketStreamAdvanced events that end a block."""

from collections import Counter
from collections.abc import Iterable

from ..codec import encode
from .state import EVENT, Event

TRADES, PRICES = range(2)
# By event tag: the stream's kind, and the index of the market among the event's fields.
STREAM_EVENTS = {
    EVENT["Fill"]: (TRADES, 3),
    EVENT["MarkPriceUpdated"]: (PRICES, 1),
    EVENT["FundingApplied"]: (PRICES, 1),
    EVENT["MarketStatusChanged"]: (PRICES, 1),
}


class MarketStreams:
    def __init__(self) -> None:
        self._last_heights: dict[tuple[int, int | None], int] = {}

    def end_block(self, height: int, events: Iterable[Event]) -> list[Event]:
        """Returns the events that follow `events`, which are all others of the block at `height`."""
        counts: list[Counter[int]] = [Counter(), Counter()]
        for event in events:
            if event[0] in STREAM_EVENTS:
                kind, market_index = STREAM_EVENTS[int(event[0])]
                counts[kind][int(event[market_index])] += 1
        output = []
        for kind, market_counts in enumerate(counts):
            output += [self._advance_stream(height, kind, *entry) for entry in sorted(market_counts.items())]
            if market_counts:
                output.append(self._advance_stream(height, kind, None, market_counts.total()))
        return output

    def _advance_stream(self, height: int, kind: int, market: int | None, event_count: int) -> Event:
        previous_height = self._last_heights.get((kind, market), 0)
        self._last_heights[kind, market] = height
        record = {"kind": kind, "market": market, "event_count": event_count, "previous_height": previous_height}
        return (encode("Event", {"type": "MarketStreamAdvanced", **record}),)
