"""Builds stop-loss and take-profit orders."""

import secrets

from furrow.actions import ExitOrder, PlaceBracketOrder, PlaceOrder
from furrow.errors import InvalidInputError, check_type


def draw_client_order_id(client_order_id: int | None = None) -> int:
    """Returns `client_order_id`, or else 63 random bits."""
    return secrets.randbits(63) if client_order_id is None else client_order_id


def attach_exits(entry: PlaceOrder, *exits: ExitOrder) -> PlaceBracketOrder:
    """Returns one action that places `entry` with a stop-loss, a take-profit, or one of each."""
    check_type("entry", entry, PlaceOrder, "Market.make_order")
    for order in exits:
        check_type("exits", order, ExitOrder, "Market.make_exit")
    if entry.is_reduce_only:
        raise InvalidInputError("entry is reduce-only, so it opens no position for its exits")
    if not exits or len({order.kind for order in exits}) != len(exits):
        raise InvalidInputError(f"exits must be one or two of different kinds, got {[order.kind for order in exits]}")
    fields = entry.market, entry.side, entry.price, entry.quantity, entry.client_order_id
    return PlaceBracketOrder(*fields, list(exits), entry.time_in_force, entry.good_till_ms)
