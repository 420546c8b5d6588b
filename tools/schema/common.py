"""What the renderers of both clients share."""

from typing import Any

Schema = dict[str, dict[str, Any]]

MAX_LINE_LENGTH = 120
# A later release can add values to these. The codec decodes such a value as "unknown".
EXTENSIBLE_ENUMERATIONS = {"CancelReason", "FillKind", "MarketStatus", "MarketStreamKind", "RejectReason"}


def select_layout(*layouts: str) -> str:
    return next(layout for layout in layouts if max(map(len, layout.splitlines())) <= MAX_LINE_LENGTH)
