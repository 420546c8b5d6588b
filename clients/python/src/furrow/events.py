# Generated from docs/schema.json by `make schema`. Do not edit.
"""The events of a receipt or a stream. docs/exchange-rules.md specifies when each is emitted."""

from dataclasses import dataclass, field
from typing import Literal

from furrow.actions import Side, TriggerKind
from furrow.codec import I32, I64, U8, U16, U32, U64, Bytes24, Bytes32, Codec


@dataclass(slots=True)
class AccountStamp:
    id: U32
    sequence: U64


@dataclass(slots=True)
class OrderPlaced:
    JSON_TYPE = "order_placed"
    action_index: U16
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    side: Side
    price: U32
    filled_quantity: U64
    resting_quantity: U64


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
    "trade_key_loss_limit",
    "order_limit",
    "entry_ended",
    "exit_fired",
    "market_delisted",
    "unknown",
]


@dataclass(slots=True)
class OrderCancelled:
    JSON_TYPE = "order_cancelled"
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
    JSON_TYPE = "order_replaced"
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


FillKind = Literal["trade", "liquidation", "deleverage", "unknown"]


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
    JSON_TYPE = "fill"
    trade_id: U64
    kind: FillKind
    market: U16
    taker_side: Side
    price: U32
    quantity: U64
    maker: FillParty
    taker: FillParty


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
    "invalid_recipient",
    "unknown_recipient",
    "invalid_destination",
    "invalid_slippage",
    "invalid_exits",
    "trigger_price_reached",
    "trigger_order_limit",
    "is_trigger_order",
    "market_halted",
    "market_delisted",
    "has_open_orders",
    "unknown",
]


@dataclass(slots=True)
class ActionRejected:
    JSON_TYPE = "action_rejected"
    action_index: U16
    account: AccountStamp | None
    reason: RejectReason
    # Not part of the encoding. A Result takes it from its request; in a stream it is None.
    client_order_id: int | None = field(default=None, init=False, compare=False)


@dataclass(slots=True)
class CancelRecorded:
    JSON_TYPE = "cancel_recorded"
    action_index: U16
    account: AccountStamp
    client_order_id: U64
    expiry_ms: U64


@dataclass(slots=True)
class CancelAllAccepted:
    JSON_TYPE = "cancel_all_accepted"
    action_index: U16
    account: AccountStamp
    remaining_order_count: U32


@dataclass(slots=True)
class CancelAllScheduled:
    JSON_TYPE = "cancel_all_scheduled"
    action_index: U16
    account: AccountStamp
    deadline_ms: U64


@dataclass(slots=True)
class Deposited:
    JSON_TYPE = "deposited"
    action_index: U16
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class Withdrawn:
    JSON_TYPE = "withdrawn"
    action_index: U16
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class Transferred:
    JSON_TYPE = "transferred"
    action_index: U16
    account: AccountStamp
    recipient: AccountStamp
    amount: I64


@dataclass(slots=True)
class TradeKeyChanged:
    JSON_TYPE = "trade_key_changed"
    action_index: U16
    account: AccountStamp
    trade_key: Bytes32
    is_active: bool


@dataclass(slots=True)
class OraclePricesAccepted:
    JSON_TYPE = "oracle_prices_accepted"
    action_index: U16


@dataclass(slots=True)
class MarkPriceUpdated:
    JSON_TYPE = "mark_price_updated"
    market: U16
    mark_price: U32
    is_stale: bool


@dataclass(slots=True)
class FundingApplied:
    JSON_TYPE = "funding_applied"
    market: U16
    rate_ppm: I32
    funding_index: I64


@dataclass(slots=True)
class AccountLiquidated:
    JSON_TYPE = "account_liquidated"
    account: AccountStamp
    equity: I64
    maintenance_margin: I64
    insurance_payment: I64


@dataclass(slots=True)
class CancelAllInMarketAccepted:
    JSON_TYPE = "cancel_all_in_market_accepted"
    action_index: U16
    account: AccountStamp
    market: U16
    remaining_order_count: U32


@dataclass(slots=True)
class OrderReduced:
    JSON_TYPE = "order_reduced"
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
    JSON_TYPE = "remainder_cancelled"
    account: AccountStamp
    order_id: U64
    client_order_id: U64
    market: U16
    cancelled_quantity: U64
    reason: CancelReason


@dataclass(slots=True)
class EntryFeePaid:
    JSON_TYPE = "entry_fee_paid"
    account: AccountStamp
    amount: I64


@dataclass(slots=True)
class InsuranceFunded:
    JSON_TYPE = "insurance_funded"
    action_index: U16
    account: AccountStamp
    amount: I64


MarketStatus = Literal["active", "stale", "mark_lagging", "disputed", "halted", "delisted", "unknown"]


@dataclass(slots=True)
class MarketStatusChanged:
    JSON_TYPE = "market_status_changed"
    market: U16
    status: MarketStatus
    oracle_price: U32


@dataclass(slots=True)
class SessionAdvanced:
    JSON_TYPE = "session_advanced"
    previous_number: U64


MarketStreamKind = Literal["trades", "prices", "unknown"]


@dataclass(slots=True)
class MarketStreamAdvanced:
    JSON_TYPE = "market_stream_advanced"
    kind: MarketStreamKind
    market: U16 | None
    event_count: U32
    previous_height: U64


@dataclass(slots=True)
class TradeKeyLossLimitSet:
    JSON_TYPE = "trade_key_loss_limit_set"
    account: AccountStamp
    action_index: U16
    loss_limit_ppm: U32


@dataclass(slots=True)
class WithdrawalRecorded:
    JSON_TYPE = "withdrawal_recorded"
    withdrawal_id: U64
    owner: Bytes32
    destination: bytes
    amount: I64
    account_id: U32
    account_sequence: U64


@dataclass(slots=True)
class DepositRecorded:
    JSON_TYPE = "deposit_recorded"
    deposit_id: U64
    owner: Bytes32
    amount: I64
    account_id: U32
    account_sequence: U64


@dataclass(slots=True)
class TriggerOrderInfo:
    trigger_id: U64
    client_order_id: U64
    market: U16
    side: Side
    kind: TriggerKind
    trigger_price: U32
    quantity: U64 | None
    limit_price: U32 | None
    max_slippage_ppm: U32
    is_reduce_only: bool
    entry_client_order_id: U64 | None


@dataclass(slots=True)
class TriggerOrderPlaced:
    JSON_TYPE = "trigger_order_placed"
    account: AccountStamp
    action_index: U16 | None
    order: TriggerOrderInfo


@dataclass(slots=True)
class TriggerOrderResized:
    JSON_TYPE = "trigger_order_resized"
    account: AccountStamp
    order: TriggerOrderInfo


@dataclass(slots=True)
class TriggerOrderCancelled:
    JSON_TYPE = "trigger_order_cancelled"
    account: AccountStamp
    action_index: U16 | None
    order: TriggerOrderInfo
    reason: CancelReason


@dataclass(slots=True)
class TriggerOrderFired:
    JSON_TYPE = "trigger_order_fired"
    account: AccountStamp
    order: TriggerOrderInfo
    mark_price: U32
    rejection: RejectReason | None


@dataclass(slots=True)
class DepositApproved:
    JSON_TYPE = "deposit_approved"
    action_index: U16
    deposit_id: U64
    approval_count: U8


@dataclass(slots=True)
class LeverageLimitSet:
    JSON_TYPE = "leverage_limit_set"
    account: AccountStamp
    action_index: U16
    market: U16
    max_leverage: U16


@dataclass(slots=True)
class UnknownEvent:
    """An alternative from a later release. `accounts` are the fields with which `encoded_fields` starts."""

    FIRST_DELIMITED_INDEX = 22

    index: U64
    accounts: list[AccountStamp]
    encoded_fields: bytes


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
    | SessionAdvanced
    | MarketStreamAdvanced
    | TradeKeyLossLimitSet
    | WithdrawalRecorded
    | DepositRecorded
    | TriggerOrderPlaced
    | TriggerOrderResized
    | TriggerOrderCancelled
    | TriggerOrderFired
    | DepositApproved
    | LeverageLimitSet
    | UnknownEvent
)


@dataclass(slots=True)
class Receipt:
    request_id: Bytes24 | None
    encoded_events: bytes


EVENT_CODEC: Codec[Event] = Codec(Event)
RECEIPT_CODEC: Codec[Receipt] = Codec(Receipt)
