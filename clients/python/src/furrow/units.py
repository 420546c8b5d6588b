"""Exact conversion between decimals and the chain's integers."""

from decimal import ROUND_CEILING, ROUND_FLOOR, ROUND_HALF_EVEN, Context, Decimal, InvalidOperation
from typing import Literal

from furrow.actions import (
    CancelAllInMarket,
    ExitOrder,
    OraclePrice,
    PlaceOrder,
    PlaceTriggerOrder,
    ReplaceOrder,
    Side,
    TimeInForce,
    TriggerKind,
)
from furrow.errors import InvalidInputError
from furrow.genesis import MarketConfig
from furrow.trigger_orders import draw_client_order_id

MAX_TICKS = 10**9
MAX_LOTS = (1 << 48) - 1
MAX_AMOUNT = (1 << 63) - 1
DEFAULT_MAX_SLIPPAGE = "0.01"

Number = Decimal | str | int
Rounding = Literal["down", "up", "nearest"]

_ROUNDING_MODES = {"down": ROUND_FLOOR, "up": ROUND_CEILING, "nearest": ROUND_HALF_EVEN}
_MAX_DIGIT_COUNT = len(str(MAX_AMOUNT))


class Scale:
    """A unit of 10^-`decimals`. Only `round_to_step` rounds, and nothing depends on the `decimal` module's context."""

    def __init__(self, name: str, decimals: int, max_units: int) -> None:
        self._name = name
        self._decimals = decimals
        self._units_per_one: int = 10**decimals
        self.step = self.to_decimal(1)
        self.maximum = self.to_decimal(max_units)

    def to_decimal(self, units: int) -> Decimal:
        return Decimal(f"{units}e-{self._decimals}")

    def round_to_step(self, value: Number | float, rounding: Rounding = "nearest") -> Decimal:
        """Returns a multiple of `step`. A float counts as its shortest decimal form, so 0.29 rounds down to 0.29."""
        if rounding not in _ROUNDING_MODES:
            raise InvalidInputError(f"rounding must be one of {list(_ROUNDING_MODES)}, got {rounding!r}")
        context = Context(prec=_MAX_DIGIT_COUNT, rounding=_ROUNDING_MODES[rounding], traps=[])
        rounded = Decimal(str(value), context).quantize(self.step, context=context)
        if not rounded.is_finite():
            raise InvalidInputError(
                f"{self._name} {value!r} is not a decimal number of at most {_MAX_DIGIT_COUNT} digits"
            )
        return rounded

    def to_units(self, value: Number) -> int:
        """Raises InvalidInputError unless `value` is a multiple of `step` from `step` to `maximum`."""
        if type(value) not in (str, Decimal, int):
            raise InvalidInputError(f"{self._name} {value!r} is a {type(value).__name__}; pass a str, Decimal or int")
        try:
            number = Decimal(value)
            is_in_range = self.step <= number <= self.maximum
        except InvalidOperation:
            raise InvalidInputError(f"{self._name} {value!r} is not a decimal number") from None
        if not is_in_range:
            raise InvalidInputError(f"{self._name} {value} is outside the range {self.step:f} to {self.maximum:f}")
        numerator, denominator = number.as_integer_ratio()
        units, remainder = divmod(numerator * self._units_per_one, denominator)
        if remainder:
            raise InvalidInputError(f"{self._name} {value} is not a multiple of {self.step:f}")
        return units


SLIPPAGE_SCALE = Scale("max_slippage", 6, 999_999)


class Market:
    """Builds actions from decimal prices and quantities. `price` and `quantity` convert in both directions."""

    def __init__(self, index: int, config: MarketConfig) -> None:
        self.index = index
        self.symbol = config.symbol
        self.config = config
        self.price = Scale(f"{config.symbol} price", config.price_decimals, MAX_TICKS)
        self.quantity = Scale(f"{config.symbol} quantity", config.quantity_decimals, MAX_LOTS)

    def __repr__(self) -> str:
        return f"Market(index={self.index}, symbol={self.symbol!r})"

    def round_price(self, price: Number | float, side: Side | None = None) -> Decimal:
        """Rounds to a tick: down for a buy, up for a sell, and to the nearest without a `side`."""
        roundings: dict[Side | None, Rounding] = {"buy": "down", "sell": "up", None: "nearest"}
        if side not in roundings:
            raise InvalidInputError(f"side must be 'buy' or 'sell', got {side!r}")
        return self.price.round_to_step(price, roundings[side])

    def round_quantity(self, quantity: Number | float) -> Decimal:
        """Rounds down to a lot."""
        return self.quantity.round_to_step(quantity, "down")

    def make_cancel_all(self) -> CancelAllInMarket:
        return CancelAllInMarket(self.index)

    def make_order(
        self,
        side: Side,
        price: Number,
        quantity: Number,
        *,
        client_order_id: int | None = None,
        time_in_force: TimeInForce = "good_till_cancel",
        is_reduce_only: bool = False,
        good_till_ms: int = 0,
    ) -> PlaceOrder:
        """`client_order_id` defaults to 63 random bits."""
        client_order_id = draw_client_order_id(client_order_id)
        ticks, lots = self.price.to_units(price), self.quantity.to_units(quantity)
        return PlaceOrder(self.index, side, ticks, lots, client_order_id, time_in_force, is_reduce_only, good_till_ms)

    def make_exit(
        self,
        kind: TriggerKind,
        trigger_price: Number,
        *,
        limit_price: Number | None = None,
        max_slippage: Number = DEFAULT_MAX_SLIPPAGE,
        client_order_id: int | None = None,
    ) -> ExitOrder:
        """For `attach_exits`. Without a `limit_price`, it fills within the fraction `max_slippage` of the mark."""
        limit_ticks = None if limit_price is None else self.price.to_units(limit_price)
        ticks, slippage_ppm = self.price.to_units(trigger_price), SLIPPAGE_SCALE.to_units(max_slippage)
        return ExitOrder(kind, ticks, draw_client_order_id(client_order_id), limit_ticks, slippage_ppm)

    def make_trigger_order(
        self,
        kind: TriggerKind,
        side: Side,
        trigger_price: Number,
        quantity: Number | None = None,
        *,
        limit_price: Number | None = None,
        max_slippage: Number = DEFAULT_MAX_SLIPPAGE,
        is_reduce_only: bool = True,
        client_order_id: int | None = None,
    ) -> PlaceTriggerOrder:
        """Like `make_exit`, for an order of its own. Without a `quantity`, it closes the position that it finds."""
        if quantity is None and not is_reduce_only:
            raise InvalidInputError("quantity is required unless is_reduce_only")
        terms = self.make_exit(
            kind, trigger_price, limit_price=limit_price, max_slippage=max_slippage, client_order_id=client_order_id
        )
        lots = None if quantity is None else self.quantity.to_units(quantity)
        fields = terms.trigger_price, terms.client_order_id, lots, terms.limit_price, terms.max_slippage_ppm
        return PlaceTriggerOrder(self.index, side, kind, *fields, is_reduce_only)

    def make_replacement(self, client_order_id: int, price: Number, quantity: Number) -> ReplaceOrder:
        """`quantity` is the order's new total, including its past fills."""
        return ReplaceOrder(client_order_id, self.price.to_units(price), self.quantity.to_units(quantity))

    def make_oracle_price(self, price: Number) -> OraclePrice:
        return OraclePrice(self.index, self.price.to_units(price))
