# Generated from docs/schema.json by `make schema`. Do not edit.
"""The messages of the client API."""

from dataclasses import dataclass
from typing import Literal

from furrow.actions import Side
from furrow.codec import I64, U16, U32, U64, Bytes24, Bytes32, Codec
from furrow.events import Event
from furrow.proof_records import EventProof, FinalityProof, PageProof, StateProof, StateQuery


@dataclass(slots=True)
class SubmitFrame:
    JSON_TYPE = "submit"
    requests: list[bytes]
    send_pending_results: bool


@dataclass(slots=True)
class WatchFrame:
    JSON_TYPE = "watch"
    request_ids: list[Bytes24]


@dataclass(frozen=True, slots=True)
class AccountStream:
    JSON_TYPE = "account"
    key: Bytes32


@dataclass(frozen=True, slots=True)
class BookStream:
    JSON_TYPE = "book"
    market: U16


@dataclass(frozen=True, slots=True)
class TradeStream:
    JSON_TYPE = "trades"
    market: U16 | None


@dataclass(frozen=True, slots=True)
class PriceStream:
    JSON_TYPE = "prices"
    market: U16 | None


@dataclass(frozen=True, slots=True)
class StateStream:
    JSON_TYPE = "state"
    query: StateQuery
    interval_ms: U32


@dataclass(frozen=True, slots=True)
class CandleStream:
    JSON_TYPE = "candles"
    market: U16
    interval: str


@dataclass(frozen=True, slots=True)
class BlockStream:
    JSON_TYPE = "blocks"


@dataclass(frozen=True, slots=True)
class WithdrawalStream:
    JSON_TYPE = "withdrawals"


Stream = (
    AccountStream | BookStream | TradeStream | PriceStream | StateStream | CandleStream | BlockStream | WithdrawalStream
)


@dataclass(slots=True)
class SubscribeFrame:
    JSON_TYPE = "subscribe"
    stream: Stream
    from_height: U64 | None
    send_pending_results: bool
    send_proofs: bool


@dataclass(slots=True)
class UnsubscribeFrame:
    JSON_TYPE = "unsubscribe"
    stream: Stream


@dataclass(slots=True)
class ConfigureFrame:
    JSON_TYPE = "configure"
    finality_interval_ms: U32
    book_interval_ms: U32
    omit_repeated_signatures: bool


ClientFrame = SubmitFrame | WatchFrame | SubscribeFrame | UnsubscribeFrame | ConfigureFrame


@dataclass(slots=True)
class AcceptedFrame:
    JSON_TYPE = "accepted"
    request_ids: list[Bytes24]


ErrorCode = Literal[
    "no_quorum",
    "consensus_stalled",
    "recovering",
    "syncing",
    "disk_full",
    "overloaded",
    "rate_limited",
    "malformed",
    "too_large",
    "invalid_signature",
    "expiry_too_soon",
    "expiry_too_late",
    "unknown_account",
    "not_found",
    "history_unavailable",
    "slow_reader",
    "too_many_subscriptions",
    "clock_skew",
    "superseded",
]


@dataclass(slots=True)
class RefusedFrame:
    JSON_TYPE = "refused"
    request_ids: list[Bytes24]
    code: ErrorCode
    retry_after_ms: U32
    message: str


@dataclass(slots=True)
class PendingFrame:
    JSON_TYPE = "pending"
    height: U64
    block_id: Bytes32
    receipts: bytes


@dataclass(slots=True)
class RetractedFrame:
    JSON_TYPE = "retracted"
    block_id: Bytes32


@dataclass(slots=True)
class CommittedFrame:
    JSON_TYPE = "committed"
    finality: FinalityProof
    pages: list[PageProof]
    request_ids: list[Bytes24]


@dataclass(slots=True)
class ExpiredFrame:
    JSON_TYPE = "expired"
    request_ids: list[Bytes24]


@dataclass(slots=True)
class UnknownFrame:
    JSON_TYPE = "unknown"
    request_ids: list[Bytes24]


@dataclass(slots=True)
class BookLevel:
    price: U32
    quantity: U64
    order_count: U32


@dataclass(slots=True)
class BookInfo:
    bids: list[BookLevel]
    asks: list[BookLevel]


@dataclass(slots=True)
class SubscribedFrame:
    JSON_TYPE = "subscribed"
    stream: Stream
    from_height: U64
    book: BookInfo | None


@dataclass(slots=True)
class BookChange:
    side: Side
    price: U32
    quantity_change: I64


@dataclass(slots=True)
class StreamFrame:
    JSON_TYPE = "stream"
    stream: Stream
    from_height: U64
    height: U64
    time_ms: U64
    account: U32 | None
    events: list[Event]
    book_changes: list[BookChange]
    proof: EventProof | None


@dataclass(slots=True)
class PendingStreamFrame:
    JSON_TYPE = "pending_stream"
    stream: Stream
    height: U64
    block_id: Bytes32
    events: list[Event]
    book_changes: list[BookChange]


@dataclass(slots=True)
class UnsubscribedFrame:
    JSON_TYPE = "unsubscribed"
    stream: Stream
    from_height: U64 | None
    code: ErrorCode | None
    message: str


@dataclass(slots=True)
class FinalityFrame:
    JSON_TYPE = "finality"
    finality: FinalityProof


@dataclass(slots=True)
class StateFrame:
    JSON_TYPE = "state"
    query: StateQuery
    finality: FinalityProof
    proof: StateProof


@dataclass(slots=True)
class Candle:
    open_time_ms: U64
    open: U32
    high: U32
    low: U32
    close: U32
    volume: U64
    notional: I64
    trade_count: U64


@dataclass(slots=True)
class CandleFrame:
    JSON_TYPE = "candles"
    stream: Stream
    height: U64
    time_ms: U64
    is_complete: bool
    candles: list[Candle]


@dataclass(slots=True)
class SkippedFrame:
    JSON_TYPE = "skipped"
    request_ids: list[Bytes24]


ServerFrame = (
    AcceptedFrame
    | RefusedFrame
    | PendingFrame
    | RetractedFrame
    | CommittedFrame
    | ExpiredFrame
    | UnknownFrame
    | SubscribedFrame
    | StreamFrame
    | PendingStreamFrame
    | UnsubscribedFrame
    | FinalityFrame
    | StateFrame
    | CandleFrame
    | SkippedFrame
)

CLIENT_FRAME_CODEC: Codec[ClientFrame] = Codec(ClientFrame)
SERVER_FRAME_CODEC: Codec[ServerFrame] = Codec(ServerFrame)
