"""The events of a receipt or a stream. docs/exchange-rules.md specifies when each is emitted."""

from dataclasses import dataclass, field
from typing import Literal

from furrow.actions import Side
from furrow.codec import I32, I64, U16, U32, U64, Bytes24, Bytes32, Codec

CancelReason = Literal[
    "requested",
    "replaced",
    "cancel_all",
    "expired",
    "self_trade",
    "reduce_only",
    "liquidation",
    "insufficient_margin",
    "price_outside_band",
    "market_stale",
    "match_limit",
    "below_min_notional",
    "open_interest_limit",
]
FillKind = Literal["trade", "liquidation", "deleverage"]
MarketStatus = Literal["active", "stale", "mark_lagging", "disputed"]
RejectReason = Literal[
    "too_many_actions",
    "unknown_account",
    "unauthorized",
    "rate_limited",
    "unknown_market",
    "invalid_price",
    "invalid_quantity",
    "invalid_time",
    "invalid_amount",
    "duplicate_client_order_id",
    "already_cancelled",
    "cancel_all_in_progress",
    "unknown_order",
    "post_only_would_cross",
    "fill_or_kill_unfilled",
    "reduce_only_would_increase",
    "insufficient_margin",
    "account_order_limit",
    "exchange_order_limit",
    "open_interest_limit",
    "account_limit",
    "trade_key_limit",
    "duplicate_trade_key",
    "unknown_trade_key",
    "self_transfer",
    "too_many_prices",
    "position_limit",
    "market_stale",
    "price_outside_band",
    "duplicate_deposit",
    "withdrawals_suspended",
    "deposit_below_entry_fee",
    "below_min_notional",
]


@dataclass(slots=True)
class AccountStamp:
    id: U32
    sequence: U64


@dataclass(slots=True)
class OrderPlaced:
    action_index: U16
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64
    resting_quantity: U64


@dataclass(slots=True)
class OrderCancelled:
    action_index: U16 | None
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    cancelled_quantity: U64
    reason: CancelReason


@dataclass(slots=True)
class OrderReplaced:
    action_index: U16
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64
    resting_quantity: U64
    old_order_id: U64
    old_price: U32
    old_resting_quantity: U64


@dataclass(slots=True)
class FillParty:
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    remaining_quantity: U64
    position: I64
    fee: I64
    realized_profit: I64
    funding_payment: I64
    previous_fill_height: U64


@dataclass(slots=True)
class Fill:
    trade_id: U64
    kind: FillKind
    market: U16
    taker_side: Side
    price: U32
    quantity: U64
    maker: FillParty
    taker: FillParty


@dataclass(slots=True)
class ActionRejected:
    action_index: U16
    account: AccountStamp | None
    reason: RejectReason
    # Not part of the encoding. A Result takes it from its request; in a stream it is None.
    client_order_id: int | None = field(default=None, init=False, compare=False)


@dataclass(slots=True)
class CancelRecorded:
    action_index: U16
    account: AccountStamp
    client_order_id: U64
    expiry_ms: U64


@dataclass(slots=True)
class CancelAllAccepted:
    action_index: U16
    account: AccountStamp
    remaining_order_count: U32


@dataclass(slots=True)
class CancelAllScheduled:
    action_index: U16
    account: AccountStamp
    deadline_ms: U64


@dataclass(slots=True)
class Deposited:
    action_index: U16
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class Withdrawn:
    action_index: U16
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class Transferred:
    action_index: U16
    account: AccountStamp
    recipient: AccountStamp
    amount: I64


@dataclass(slots=True)
class TradeKeyChanged:
    action_index: U16
    account: AccountStamp
    trade_key: Bytes32
    is_active: bool


@dataclass(slots=True)
class OraclePricesAccepted:
    action_index: U16


@dataclass(slots=True)
class MarkPriceUpdated:
    market: U16
    mark_price: U32
    is_stale: bool


@dataclass(slots=True)
class FundingApplied:
    market: U16
    rate_ppm: I32
    funding_index: I64


@dataclass(slots=True)
class AccountLiquidated:
    account: AccountStamp
    equity: I64
    maintenance_margin: I64
    insurance_payment: I64


@dataclass(slots=True)
class CancelAllInMarketAccepted:
    action_index: U16
    account: AccountStamp
    market: U16
    remaining_order_count: U32


@dataclass(slots=True)
class OrderReduced:
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    cancelled_quantity: U64
    resting_quantity: U64


@dataclass(slots=True)
class RemainderCancelled:
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    cancelled_quantity: U64
    reason: CancelReason


@dataclass(slots=True)
class EntryFeePaid:
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class InsuranceFunded:
    action_index: U16
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class MarketStatusChanged:
    market: U16
    status: MarketStatus
    oracle_price: U32


Event = (
    OrderPlaced
    | OrderCancelled
    | OrderReplaced
    | Fill
    | ActionRejected
    | CancelRecorded
    | CancelAllAccepted
    | CancelAllScheduled
    | Deposited
    | Withdrawn
    | Transferred
    | TradeKeyChanged
    | OraclePricesAccepted
    | MarkPriceUpdated
    | FundingApplied
    | AccountLiquidated
    | CancelAllInMarketAccepted
    | OrderReduced
    | RemainderCancelled
    | EntryFeePaid
    | InsuranceFunded
    | MarketStatusChanged
)


@dataclass(slots=True)
class Receipt:
    request_id: Bytes24 | None
    encoded_events: bytes


EVENT_CODEC: Codec[Event] = Codec(Event)
RECEIPT_CODEC: Codec[Receipt] = Codec(Receipt)


def get_sequence(event: Event, account_id: int) -> int | None:
    """Returns the sequence number of `account_id` in `event`, or None if `event` does not name that account."""
    stamps: tuple[AccountStamp | None, ...]
    if isinstance(event, Fill):
        stamps = (event.maker.account, event.taker.account)
    elif isinstance(event, Transferred):
        stamps = (event.account, event.recipient)
    else:
        stamps = (getattr(event, "account", None),)
    for stamp in stamps:
        if stamp is not None and stamp.id == account_id:
            return stamp.sequence
    return None
