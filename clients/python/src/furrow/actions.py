# Generated from docs/schema.json by `make schema`. Do not edit.
"""The actions of a request. Prices are ticks, quantities are lots and amounts are units of collateral."""

from dataclasses import dataclass
from typing import Literal

from furrow.codec import I64, U16, U32, U64, Bytes32, Codec

Side = Literal["buy", "sell"]

TimeInForce = Literal["good_till_cancel", "immediate_or_cancel", "fill_or_kill", "post_only"]


@dataclass(slots=True)
class PlaceOrder:
    JSON_TYPE = "place_order"
    market: U16
    side: Side
    price: U32
    quantity: U64
    client_order_id: U64
    time_in_force: TimeInForce = "good_till_cancel"
    is_reduce_only: bool = False
    good_till_ms: U64 = 0


@dataclass(slots=True)
class CancelOrder:
    JSON_TYPE = "cancel_order"
    client_order_id: U64


@dataclass(slots=True)
class ReplaceOrder:
    JSON_TYPE = "replace_order"
    client_order_id: U64
    price: U32
    quantity: U64


@dataclass(slots=True)
class CancelOrderById:
    JSON_TYPE = "cancel_order_by_id"
    order_id: U64


@dataclass(slots=True)
class CancelAll:
    JSON_TYPE = "cancel_all"


@dataclass(slots=True)
class ScheduleCancelAll:
    JSON_TYPE = "schedule_cancel_all"
    deadline_ms: U64


@dataclass(slots=True)
class Deposit:
    JSON_TYPE = "deposit"
    recipient: Bytes32
    amount: I64


@dataclass(slots=True)
class Withdraw:
    JSON_TYPE = "withdraw"
    amount: I64


@dataclass(slots=True)
class Transfer:
    JSON_TYPE = "transfer"
    recipient: Bytes32
    amount: I64


@dataclass(slots=True)
class AddTradeKey:
    JSON_TYPE = "add_trade_key"
    trade_key: Bytes32


@dataclass(slots=True)
class RevokeTradeKey:
    JSON_TYPE = "revoke_trade_key"
    trade_key: Bytes32


@dataclass(slots=True)
class OraclePrice:
    market: U16
    price: U32


@dataclass(slots=True)
class UpdateOraclePrices:
    JSON_TYPE = "update_oracle_prices"
    publish_time_ms: U64
    prices: list[OraclePrice]


@dataclass(slots=True)
class CancelAllInMarket:
    JSON_TYPE = "cancel_all_in_market"
    market: U16


@dataclass(slots=True)
class DepositOnce:
    JSON_TYPE = "deposit_once"
    recipient: Bytes32
    amount: I64
    deposit_id: U64


@dataclass(slots=True)
class FundInsurance:
    JSON_TYPE = "fund_insurance"
    amount: I64


@dataclass(slots=True)
class Sequence:
    JSON_TYPE = "sequence"
    number: U64
    after: U64


@dataclass(slots=True)
class SetTradeKeyLossLimit:
    JSON_TYPE = "set_trade_key_loss_limit"
    loss_limit_ppm: U32


@dataclass(slots=True)
class TransferToExistingAccount:
    JSON_TYPE = "transfer_to_existing_account"
    recipient: Bytes32
    amount: I64


@dataclass(slots=True)
class WithdrawTo:
    JSON_TYPE = "withdraw_to"
    amount: I64
    destination: bytes


TriggerKind = Literal["stop_loss", "take_profit"]


@dataclass(slots=True)
class PlaceTriggerOrder:
    JSON_TYPE = "place_trigger_order"
    market: U16
    side: Side
    kind: TriggerKind
    trigger_price: U32
    client_order_id: U64
    quantity: U64 | None = None
    limit_price: U32 | None = None
    max_slippage_ppm: U32 = 10_000
    is_reduce_only: bool = True


@dataclass(slots=True)
class ExitOrder:
    kind: TriggerKind
    trigger_price: U32
    client_order_id: U64
    limit_price: U32 | None = None
    max_slippage_ppm: U32 = 10_000


@dataclass(slots=True)
class PlaceBracketOrder:
    JSON_TYPE = "place_bracket_order"
    market: U16
    side: Side
    price: U32
    quantity: U64
    client_order_id: U64
    exits: list[ExitOrder]
    time_in_force: TimeInForce = "good_till_cancel"
    good_till_ms: U64 = 0


@dataclass(slots=True)
class CancelTriggerOrder:
    JSON_TYPE = "cancel_trigger_order"
    client_order_id: U64


@dataclass(slots=True)
class SetLeverageLimit:
    JSON_TYPE = "set_leverage_limit"
    market: U16
    max_leverage: U16


Action = (
    PlaceOrder
    | CancelOrder
    | ReplaceOrder
    | CancelOrderById
    | CancelAll
    | ScheduleCancelAll
    | Deposit
    | Withdraw
    | Transfer
    | AddTradeKey
    | RevokeTradeKey
    | UpdateOraclePrices
    | CancelAllInMarket
    | DepositOnce
    | FundInsurance
    | Sequence
    | SetTradeKeyLossLimit
    | TransferToExistingAccount
    | WithdrawTo
    | PlaceTriggerOrder
    | PlaceBracketOrder
    | CancelTriggerOrder
    | SetLeverageLimit
)

ACTION_CODEC: Codec[Action] = Codec(Action)
