"""A market order is an immediate-or-cancel order whose price limits the slippage from the mark price."""

from dataclasses import dataclass

from furrow.actions import PlaceOrder, Side
from furrow.errors import InvalidInputError, UnfilledOrderError
from furrow.events import CancelReason, Fill, RemainderCancelled
from furrow.results import Result
from furrow.trigger_orders import draw_client_order_id
from furrow.units import MAX_TICKS, SLIPPAGE_SCALE, Number

_PARTS_PER_MILLION = 1_000_000


@dataclass(slots=True)
class MarketOrderResult:
    """At least one lot filled. `cancel_reason` says why `unfilled_quantity` did not. `result` proves every field."""

    filled_quantity: int
    unfilled_quantity: int
    filled_notional: int
    average_fill_price: int
    cancel_reason: CancelReason | None
    result: Result


def make_market_order(market: int, side: Side, lots: int, mark_price: int, max_slippage: Number) -> PlaceOrder:
    """The limit price is rounded towards `mark_price`."""
    if side not in ("buy", "sell"):
        raise InvalidInputError(f"side must be 'buy' or 'sell', got {side!r}")
    distance = mark_price * SLIPPAGE_SCALE.to_units(max_slippage) // _PARTS_PER_MILLION
    price = min(mark_price + distance, MAX_TICKS) if side == "buy" else mark_price - distance
    return PlaceOrder(market, side, price, lots, draw_client_order_id(), "immediate_or_cancel")


def summarize_market_order(order: PlaceOrder, result: Result) -> MarketOrderResult:
    """Raises ActionRejectedError, or UnfilledOrderError if nothing filled."""
    events = result.raise_for_rejection().events
    fills = [event for event in events if isinstance(event, Fill)]
    reason = next((event.reason for event in events if isinstance(event, RemainderCancelled)), None)
    if not fills:
        raise UnfilledOrderError(order.price, reason)
    lots, notional = sum(fill.quantity for fill in fills), sum(fill.quantity * fill.price for fill in fills)
    return MarketOrderResult(lots, order.quantity - lots, notional, (notional + lots // 2) // lots, reason, result)
