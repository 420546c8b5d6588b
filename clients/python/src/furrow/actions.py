"""The actions of a request. Prices are ticks, quantities are lots and amounts are units of collateral."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

from furrow.codec import I64, U16, U32, U64, Bytes32

Side = Literal["buy", "sell"]
TimeInForce = Literal["good_till_cancel", "immediate_or_cancel", "fill_or_kill", "post_only"]


@dataclass(slots=True)
class PlaceOrder:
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
    client_order_id: U64


@dataclass(slots=True)
class ReplaceOrder:
    client_order_id: U64
    price: U32
    quantity: U64


@dataclass(slots=True)
class CancelOrderById:
    order_id: U64


@dataclass(slots=True)
class CancelAll:
    pass


@dataclass(slots=True)
class ScheduleCancelAll:
    deadline_ms: U64


@dataclass(slots=True)
class Deposit:
    recipient: Bytes32
    amount: I64


@dataclass(slots=True)
class Withdraw:
    amount: I64


@dataclass(slots=True)
class Transfer:
    recipient: Bytes32
    amount: I64


@dataclass(slots=True)
class AddTradeKey:
    trade_key: Bytes32


@dataclass(slots=True)
class RevokeTradeKey:
    trade_key: Bytes32


@dataclass(slots=True)
class OraclePrice:
    market: U16
    price: U32


@dataclass(slots=True)
class UpdateOraclePrices:
    publish_time_ms: U64
    prices: list[OraclePrice]


@dataclass(slots=True)
class CancelAllInMarket:
    market: U16


@dataclass(slots=True)
class DepositOnce:
    recipient: Bytes32
    amount: I64
    deposit_id: U64


@dataclass(slots=True)
class FundInsurance:
    amount: I64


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
)
_CANCEL_TYPES = (CancelOrder, CancelOrderById, CancelAll, CancelAllInMarket, ScheduleCancelAll)


def contains_order(actions: Iterable[Action]) -> bool:
    return any(isinstance(action, (PlaceOrder, ReplaceOrder)) for action in actions)


def contains_cancel(actions: Iterable[Action]) -> bool:
    return any(isinstance(action, (CancelOrder, CancelOrderById, CancelAll, CancelAllInMarket)) for action in actions)


def is_cancel_only(actions: Iterable[Action]) -> bool:
    return all(isinstance(action, _CANCEL_TYPES) for action in actions)


def moves_collateral(actions: Iterable[Action]) -> bool:
    return any(isinstance(action, (Deposit, DepositOnce, Withdraw, Transfer, FundInsurance)) for action in actions)
