"""The results of queries."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Generic, Literal, TypeVar

from furrow.actions import Side
from furrow.codec import I32, I64, U16, U32, U64, Bytes32, Codec
from furrow.events import CancelReason, Fill, FundingApplied, MarketStatus, MarkPriceUpdated, TriggerOrderInfo
from furrow.frames import BookLevel, ErrorCode

E = TypeVar("E", bound=Fill | MarkPriceUpdated | FundingApplied)


@dataclass(slots=True)
class StateRecord:
    """`is_verified`: a recent proof covers the result. `is_confirmed`: f + 1 endpoints confirm whatever it does not.

    `confirmed_fields` names the proven fields of an unconfirmed result.
    """

    is_verified: bool = field(default=False, init=False, compare=False)
    is_confirmed: bool = field(default=False, init=False, compare=False)
    confirmed_fields: tuple[str, ...] = field(default=(), init=False, compare=False, repr=False)


@dataclass(slots=True)
class Position:
    market: U16
    size: I64
    entry_notional: I64
    unrealized_profit: I64
    unsettled_funding: I64
    liquidation_price: U32 | None


@dataclass(slots=True)
class LeverageLimit:
    market: U16
    max_leverage: U16


@dataclass(slots=True)
class Account(StateRecord):
    height: U64
    id: U32
    owner: Bytes32
    collateral: I64
    equity: I64
    initial_margin: I64
    maintenance_margin: I64
    order_margin: I64
    open_order_count: U32
    cancel_all_deadline_ms: U64
    last_sequence: U64
    last_fill_height: U64
    positions: list[Position]
    trade_keys: list[Bytes32]
    remaining_allowance: U32
    allowance_capacity: U32
    allowance_per_minute: U32
    withdrawable_amount: I64
    trade_key_loss_limit_ppm: U32
    trade_key_loss_budget: I64
    trigger_orders: list[TriggerOrderInfo]
    subaccounts: list[U16]
    leverage_limits: list[LeverageLimit]


@dataclass(slots=True)
class Order(StateRecord):
    account: U32
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64
    resting_quantity: U64
    is_post_only: bool
    is_reduce_only: bool
    good_till_ms: U64


class OpenOrders(list[Order]):
    """All open orders of an account at `height`, which `max_height` equals. The flags are those of StateRecord."""

    def __init__(self, orders: Iterable[Order], height: int, is_verified: bool) -> None:
        super().__init__(orders)
        self.height = self.max_height = height
        self.is_verified = is_verified
        self.is_confirmed = True


@dataclass(slots=True)
class OrderStatus(StateRecord):
    """An open or closed order. The totals of its fills are None if the validator has pruned its placement.

    A trigger order that has not become an order is `waiting` or `cancelled`, with the order_id 0 and its trigger price.
    The totals of a waiting reduce-only one are None, because it can have fired before.
    """

    height: U64
    status: Literal["open", "filled", "cancelled", "replaced", "waiting"]
    account: U32
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64 | None
    resting_quantity: U64
    cancelled_quantity: U64 | None
    cancel_reason: CancelReason | None
    next_order_id: U64 | None
    closed_height: U64 | None
    closed_time_ms: U64 | None
    filled_notional: I64 | None
    average_fill_price: U32 | None


@dataclass(slots=True)
class MarketState(StateRecord):
    market: U16
    symbol: str
    mark_price: U32
    is_stale: bool
    funding_rate_ppm: I32
    funding_index: I64
    open_interest: U64
    status: MarketStatus
    oracle_price: U32
    predicted_funding_rate_ppm: I32
    delisting_time_ms: U64 = 0


@dataclass(slots=True)
class BookSnapshot(StateRecord):
    height: U64
    bids: list[BookLevel]
    asks: list[BookLevel]
    may_include_cancelled_orders: bool = field(default=False, init=False)


@dataclass(slots=True)
class ValidatorStatus:
    chain_id: Bytes32
    validator: U16
    committed_height: U64
    committed_time_ms: U64
    state_hash: Bytes32
    accepting_orders: bool
    refusal: ErrorCode | None
    syncing: bool
    leader: U16 | None
    is_follower: bool


@dataclass(slots=True)
class BlockFills(StateRecord):
    """Each fill is proven. The flags concern the claim that the account has no further fill in this block."""

    height: int
    time_ms: int
    fills: list[Fill]


@dataclass(slots=True)
class BlockEvents(StateRecord, Generic[E]):
    """Each event is proven. The flags concern the claim that no event since this block was omitted."""

    height: int
    time_ms: int
    events: list[E]


STATUS_CODEC: Codec[ValidatorStatus] = Codec(ValidatorStatus)
