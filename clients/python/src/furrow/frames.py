"""The messages of the WebSocket API."""

from dataclasses import dataclass
from functools import cache
from typing import Literal

from furrow.actions import Side
from furrow.codec import I64, MAX_LIST_LENGTH, U16, U32, U64, Bytes24, Bytes32, Codec
from furrow.events import Event
from furrow.proofs import EventProof, FinalityProof, PageProof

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
]


@dataclass(frozen=True, slots=True)
class AccountStream:
    key: Bytes32


@dataclass(frozen=True, slots=True)
class BookStream:
    market: U16


@dataclass(frozen=True, slots=True)
class TradeStream:
    market: U16 | None


@dataclass(frozen=True, slots=True)
class PriceStream:
    market: U16 | None


Stream = AccountStream | BookStream | TradeStream | PriceStream


@dataclass(slots=True)
class SubmitFrame:
    requests: list[bytes]
    send_pending_results: bool


@dataclass(slots=True)
class WatchFrame:
    request_ids: list[Bytes24]


@dataclass(slots=True)
class SubscribeFrame:
    stream: Stream
    from_height: U64 | None
    send_pending_results: bool
    send_proofs: bool


@dataclass(slots=True)
class UnsubscribeFrame:
    stream: Stream


@dataclass(slots=True)
class ConfigureFrame:
    finality_interval_ms: U32
    book_interval_ms: U32
    omit_repeated_signatures: bool


@dataclass(slots=True)
class AcceptedFrame:
    request_ids: list[Bytes24]


@dataclass(slots=True)
class RefusedFrame:
    request_ids: list[Bytes24]
    code: ErrorCode
    retry_after_ms: U32
    message: str


@dataclass(slots=True)
class PendingFrame:
    height: U64
    block_id: Bytes32
    receipts: bytes


@dataclass(slots=True)
class RetractedFrame:
    block_id: Bytes32


@dataclass(slots=True)
class CommittedFrame:
    finality: FinalityProof
    pages: list[PageProof]
    request_ids: list[Bytes24]


@dataclass(slots=True)
class ExpiredFrame:
    request_ids: list[Bytes24]


@dataclass(slots=True)
class UnknownFrame:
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
    stream: Stream
    height: U64
    block_id: Bytes32
    events: list[Event]
    book_changes: list[BookChange]


@dataclass(slots=True)
class UnsubscribedFrame:
    stream: Stream
    from_height: U64 | None
    code: ErrorCode | None
    message: str


@dataclass(slots=True)
class FinalityFrame:
    finality: FinalityProof


ClientFrame = SubmitFrame | WatchFrame | SubscribeFrame | UnsubscribeFrame | ConfigureFrame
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
)


@cache
def get_server_frame_codec(list_length_scale: int) -> Codec[ServerFrame]:
    return Codec(ServerFrame, list_length_scale * MAX_LIST_LENGTH)


CLIENT_FRAME_CODEC: Codec[ClientFrame] = Codec(ClientFrame)
SERVER_FRAME_CODEC = get_server_frame_codec(1)
