# Generated from docs/schema.json by `make schema`. Do not edit.
"""The provable tables of the state."""

from dataclasses import dataclass

from furrow.state_pages import Table


@dataclass(slots=True)
class StateVersion:
    rules_version: int


VERSION = Table(
    StateVersion,
    first_page=0,
    capacity=1,
    record_size=16,
    fields={
        "rules_version": (8, "u64"),
    },
)


@dataclass(slots=True)
class Globals:
    net_deposits: int
    insurance_fund_change: int
    funding_balance: int
    last_order_id: int
    last_trade_id: int
    height: int
    time_ms: int
    last_trade_height: int
    last_price_height: int
    upgrade_height: int
    last_withdrawal_id: int


GLOBALS = Table(
    Globals,
    first_page=67108864,
    capacity=1,
    record_size=256,
    fields={
        "net_deposits": (0, "i128"),
        "insurance_fund_change": (16, "i128"),
        "funding_balance": (32, "i128"),
        "last_order_id": (48, "u64"),
        "last_trade_id": (56, "u64"),
        "height": (64, "u64"),
        "time_ms": (72, "u64"),
        "last_trade_height": (80, "u64"),
        "last_price_height": (88, "u64"),
        "upgrade_height": (96, "u64"),
        "last_withdrawal_id": (136, "u64"),
    },
)


@dataclass(slots=True)
class PoolHeader:
    used_count: int


OWNER_KEY_POOL = Table(
    PoolHeader,
    first_page=67108865,
    capacity=1,
    record_size=12,
    fields={
        "used_count": (8, "u32"),
    },
)

ORDER_POOL = Table(
    PoolHeader,
    first_page=67108866,
    capacity=1,
    record_size=12,
    fields={
        "used_count": (8, "u32"),
    },
)


@dataclass(slots=True)
class Market:
    funding_index: int
    open_interest: int
    mark_price: int
    oracle_price: int
    is_stale: int
    is_disputed: int
    stale_seconds: int
    last_trade_height: int
    last_price_height: int
    delisting_time_ms: int
    is_halted: int
    is_delisted: int


MARKETS = Table(
    Market,
    first_page=67109888,
    capacity=4096,
    record_size=64,
    fields={
        "funding_index": (0, "i64"),
        "open_interest": (8, "u64"),
        "mark_price": (16, "u32"),
        "oracle_price": (20, "u32"),
        "is_stale": (24, "u16"),
        "is_disputed": (26, "u16"),
        "stale_seconds": (28, "u32"),
        "last_trade_height": (32, "u64"),
        "last_price_height": (40, "u64"),
        "delisting_time_ms": (48, "u64"),
        "is_halted": (56, "u8"),
        "is_delisted": (57, "u8"),
    },
)


@dataclass(slots=True)
class MarketDetails:
    premium_sum_ppm: int
    sample_count: int
    funding_rate_ppm: int


MARKET_DETAILS = Table(
    MarketDetails,
    first_page=67110912,
    capacity=4096,
    record_size=64,
    fields={
        "premium_sum_ppm": (16, "i64"),
        "sample_count": (24, "i64"),
        "funding_rate_ppm": (32, "i32"),
    },
)


@dataclass(slots=True)
class BookHeader:
    height: int
    time_ms: int
    may_include_cancelled_orders: int


BOOK_HEADERS = Table(
    BookHeader,
    first_page=67111936,
    capacity=4096,
    record_size=64,
    fields={
        "height": (0, "u64"),
        "time_ms": (8, "u64"),
        "may_include_cancelled_orders": (16, "u8"),
    },
)


@dataclass(slots=True)
class BookLevelRecord:
    quantity: int
    price: int
    order_count: int


BOOK_LEVELS = Table(
    BookLevelRecord,
    first_page=67112960,
    capacity=196608,
    record_size=16,
    fields={
        "quantity": (0, "u64"),
        "price": (8, "u32"),
        "order_count": (12, "u32"),
    },
)


@dataclass(slots=True)
class OwnerKey:
    key: bytes
    next_slot: int
    is_active: int
    next_subaccount_slot: int


OWNER_KEYS = Table(
    OwnerKey,
    first_page=69206016,
    capacity=25000001,
    record_size=64,
    fields={
        "key": (0, "bytes32"),
        "next_slot": (32, "u32"),
        "is_active": (36, "u32"),
        "next_subaccount_slot": (40, "u32"),
    },
)


@dataclass(slots=True)
class Account:
    collateral: int
    order_margin: int
    last_sequence: int
    cancel_all_deadline_ms: int
    order_count: int
    cancelled_order_count: int
    allowance_period: int
    allowance_points: int
    portfolio: int
    has_position: int
    trade_key_count: int
    trade_key_loss_limit_ppm: int
    trade_key_loss: int
    trade_key_loss_time_ms: int
    trigger_order_count: int
    leverage_limit_count: int
    earlier_key_loss: int
    earlier_key_loss_time_ms: int


ACCOUNTS = Table(
    Account,
    first_page=75497472,
    capacity=25000000,
    record_size=128,
    fields={
        "collateral": (0, "i128"),
        "order_margin": (16, "i64"),
        "last_sequence": (24, "u64"),
        "cancel_all_deadline_ms": (32, "u64"),
        "order_count": (40, "u32"),
        "cancelled_order_count": (44, "u32"),
        "allowance_period": (48, "u32"),
        "allowance_points": (52, "i32"),
        "portfolio": (56, "u32"),
        "has_position": (60, "u8"),
        "trade_key_count": (64, "u32"),
        "trade_key_loss_limit_ppm": (68, "u32"),
        "trade_key_loss": (72, "i64"),
        "trade_key_loss_time_ms": (80, "u64"),
        "trigger_order_count": (88, "u32"),
        "leverage_limit_count": (92, "u32"),
        "earlier_key_loss": (96, "i64"),
        "earlier_key_loss_time_ms": (104, "u64"),
    },
)


@dataclass(slots=True)
class Portfolio:
    last_fill_height: int
    previous_fill_height: int
    account: int
    position_count: int


PORTFOLIOS = Table(
    Portfolio,
    first_page=88080384,
    capacity=25000001,
    record_size=64,
    fields={
        "last_fill_height": (0, "u64"),
        "previous_fill_height": (8, "u64"),
        "account": (16, "u32"),
        "position_count": (20, "u32"),
    },
)


@dataclass(slots=True)
class TradeKey:
    key: bytes
    account: int
    is_active: int


TRADE_KEYS = Table(
    TradeKey,
    first_page=94371840,
    capacity=25000001,
    record_size=64,
    fields={
        "key": (0, "bytes32"),
        "account": (32, "u32"),
        "is_active": (36, "u32"),
    },
)


@dataclass(slots=True)
class Position:
    cost: int
    size: int
    funding_index: int
    account: int
    market_index: int


POSITIONS = Table(
    Position,
    first_page=100663296,
    capacity=50000001,
    record_size=64,
    fields={
        "cost": (0, "i128"),
        "size": (16, "i64"),
        "funding_index": (24, "i64"),
        "account": (32, "u32"),
        "market_index": (36, "u32"),
    },
)


@dataclass(slots=True)
class Order:
    id: int
    client_order_id: int
    price: int
    account: int
    margin_per_lot: int
    market_index: int
    resting_lots: int
    filled_lots: int
    good_till_ms: int
    is_sell: int
    is_post_only: int
    is_reduce_only: int


ORDERS = Table(
    Order,
    first_page=113246208,
    capacity=25390626,
    record_size=64,
    fields={
        "id": (0, "u64"),
        "client_order_id": (8, "u64"),
        "price": (16, "u32"),
        "account": (20, "u32"),
        "margin_per_lot": (24, "u32"),
        "market_index": (28, "u16"),
        "resting_lots": (30, "u48"),
        "filled_lots": (36, "u48"),
        "good_till_ms": (48, "u48"),
        "is_sell": (54, "u8"),
        "is_post_only": (55, "u8"),
        "is_reduce_only": (56, "u8"),
    },
)


@dataclass(slots=True)
class TriggerOrder:
    id: int
    client_order_id: int
    entry_client_order_id: int
    trigger_price: int
    limit_price: int
    max_slippage_ppm: int
    account: int
    market_index: int
    lots: int
    is_sell: int
    is_take_profit: int
    is_reduce_only: int
    is_exit: int


TRIGGER_ORDERS = Table(
    TriggerOrder,
    first_page=121634816,
    capacity=25000001,
    record_size=64,
    fields={
        "id": (0, "u64"),
        "client_order_id": (8, "u64"),
        "entry_client_order_id": (16, "u64"),
        "trigger_price": (32, "u32"),
        "limit_price": (36, "u32"),
        "max_slippage_ppm": (40, "u32"),
        "account": (44, "u32"),
        "market_index": (48, "u16"),
        "lots": (50, "u48"),
        "is_sell": (56, "u8"),
        "is_take_profit": (57, "u8"),
        "is_reduce_only": (58, "u8"),
        "is_exit": (59, "u8"),
    },
)


@dataclass(slots=True)
class LeverageLimit:
    account: int
    market_index: int
    max_leverage: int


LEVERAGE_LIMITS = Table(
    LeverageLimit,
    first_page=127926272,
    capacity=25000001,
    record_size=16,
    fields={
        "account": (0, "u32"),
        "market_index": (4, "u16"),
        "max_leverage": (6, "u16"),
    },
)
