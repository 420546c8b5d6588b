# Generated from docs/schema.json by `make schema`. Do not edit.
"""The proofs of headers, of results and of the state."""

from dataclasses import dataclass

from furrow.codec import U16, U32, U64, Bytes32, Bytes64, Codec


@dataclass(slots=True)
class ExecutionHeader:
    height: U64
    block_id: Bytes32
    time_ms: U64
    state_hash: Bytes32
    results_root: Bytes32
    result_page_count: U32
    invalid_signatures_hash: Bytes32
    previous_header_hash: Bytes32


@dataclass(slots=True)
class Demotion:
    validator: U16
    until_term: U64


@dataclass(slots=True)
class VoteData:
    height: U64
    block_id: Bytes32
    proposer: U16
    demotions: list[Demotion]
    committed_header: ExecutionHeader | None


@dataclass(slots=True)
class ValidatorSignature:
    signer: U16
    signature: Bytes64


@dataclass(slots=True)
class QuorumCertificate:
    data: VoteData
    signatures: list[ValidatorSignature]


@dataclass(slots=True)
class FinalityProof:
    headers: list[ExecutionHeader]
    certificate: QuorumCertificate


@dataclass(slots=True)
class PageProof:
    page_index: U32
    page: bytes
    path: list[Bytes32]


@dataclass(slots=True)
class EventProof:
    finality: FinalityProof
    pages: list[PageProof]


@dataclass(frozen=True, slots=True)
class AccountQuery:
    JSON_TYPE = "account"
    key: Bytes32
    include_orders: bool


@dataclass(frozen=True, slots=True)
class OrderQuery:
    JSON_TYPE = "order"
    order_id: U64


@dataclass(frozen=True, slots=True)
class ClientOrderQuery:
    JSON_TYPE = "client_order"
    key: Bytes32
    client_order_id: U64


@dataclass(frozen=True, slots=True)
class MarketQuery:
    JSON_TYPE = "markets"
    market: U16 | None


@dataclass(frozen=True, slots=True)
class BookQuery:
    JSON_TYPE = "book"
    market: U16


@dataclass(frozen=True, slots=True)
class TotalsQuery:
    JSON_TYPE = "totals"


StateQuery = AccountQuery | OrderQuery | ClientOrderQuery | MarketQuery | BookQuery | TotalsQuery


@dataclass(slots=True)
class StatePage:
    index: U32
    data: bytes


@dataclass(slots=True)
class Multiproof:
    pages: list[StatePage]
    sibling_masks: bytes
    sibling_digests: bytes


@dataclass(slots=True)
class StateProof:
    part_index: U32
    part_count: U32
    multiproof: Multiproof


HEADER_CODEC: Codec[ExecutionHeader] = Codec(ExecutionHeader)
VOTE_DATA_CODEC: Codec[VoteData] = Codec(VoteData)
FINALITY_CODEC: Codec[FinalityProof] = Codec(FinalityProof)
EVENT_PROOF_CODEC: Codec[EventProof] = Codec(EventProof)
STATE_QUERY_CODEC: Codec[StateQuery] = Codec(StateQuery)
STATE_PROOF_CODEC: Codec[StateProof] = Codec(StateProof)
