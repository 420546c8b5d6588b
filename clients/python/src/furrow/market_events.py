"""Selects the events of a trade or price stream from proven result pages."""

from collections.abc import Iterable

from furrow.errors import ProofError
from furrow.events import (
    Event,
    Fill,
    FundingApplied,
    MarketStatusChanged,
    MarketStreamAdvanced,
    MarketStreamKind,
    MarkPriceUpdated,
)


def select_market_events(
    kind: MarketStreamKind, market: int | None, events: Iterable[Event], is_counted: bool
) -> tuple[list[Event], int]:
    """Returns the stream's events of one block, and the height of the previous block with any.

    Raises ProofError if one is missing. A block of earlier rules is not counted: it has no check, and gives height 0.
    """
    selected: list[Event] = []
    summary = None
    for event in events:
        if isinstance(event, Fill | MarkPriceUpdated | FundingApplied | MarketStatusChanged):
            if isinstance(event, Fill) == (kind == "trades") and market in (None, event.market):
                selected.append(event)
        elif isinstance(event, MarketStreamAdvanced) and (event.kind, event.market) == (kind, market):
            summary = event
    if not is_counted:
        return selected, 0
    if summary is None or summary.event_count != len(selected):
        raise ProofError(f"the proof has {len(selected)} events of the {kind} stream, and the summary {summary}")
    return selected, summary.previous_height
