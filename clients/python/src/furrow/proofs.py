"""Verifies that result pages belong to a committed block."""

import bisect
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256

from furrow.codec import U16, U32, U64, Bytes32, Bytes64, Codec
from furrow.digests import HEADER_DOMAIN, VOTE_DOMAIN, compute_digest
from furrow.errors import ProofError
from furrow.events import EVENT_CODEC, RECEIPT_CODEC, Event, Receipt
from furrow.genesis import Genesis, get_max_faulty_count
from furrow.signatures import SignatureChecker

MAX_CACHED_CERTIFICATES = 256
MAX_CACHED_BLOCK_TIMES = 1024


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


HEADER_CODEC: Codec[ExecutionHeader] = Codec(ExecutionHeader)
FINALITY_CODEC: Codec[FinalityProof] = Codec(FinalityProof)
VOTE_DATA_CODEC: Codec[VoteData] = Codec(VoteData)


def verify_page(header: ExecutionHeader, proof: PageProof) -> None:
    index, node_count = proof.page_index, header.result_page_count
    if index >= node_count:
        raise ProofError(f"page_index {index} is not below result_page_count {node_count}")
    node = sha256(b"\x00" + proof.page).digest()
    siblings = iter(proof.path)
    while node_count > 1:
        if index ^ 1 < node_count:
            sibling = next(siblings, None)
            if sibling is None:
                raise ProofError(f"the path of page {proof.page_index} is too short")
            node = sha256(b"\x01" + (sibling + node if index & 1 else node + sibling)).digest()
        index, node_count = index // 2, (node_count + 1) // 2
    if next(siblings, None) is not None or node != header.results_root:
        raise ProofError(f"page {proof.page_index} does not match the results_root of height {header.height}")


class ProofVerifier:
    """Verifies proofs against one genesis. With `is_enabled` false, it only decodes them."""

    def __init__(self, genesis: Genesis, is_enabled: bool = True) -> None:
        self.chain_id = genesis.chain_id
        # Of all proofs so far.
        self.highest_height = 0
        self.highest_time_ms = 0
        self._block_times: list[tuple[int, int]] = []  # The highest proven heights, ascending, each with its time_ms.
        self._is_enabled = is_enabled
        self._validator_count = len(genesis.validators)
        self._quorum = self._validator_count - get_max_faulty_count(genesis)
        self._checker = SignatureChecker([validator.public_key for validator in genesis.validators])
        self._verified_signatures: dict[bytes, list[ValidatorSignature]] = {}  # By vote digest, oldest first.

    def find_time_ms(self, height: int) -> int:
        """Returns the time of the highest recently proven block at or below `height`, or 0."""
        index = bisect.bisect_left(self._block_times, (height + 1, 0))
        return self._block_times[index - 1][1] if index else 0

    def verify_finality(self, proof: FinalityProof) -> ExecutionHeader:
        """Returns the proven header, or raises ProofError."""
        header = proof.certificate.data.committed_header
        if header is None:
            raise ProofError("the certificate has no committed_header")
        for ancestor in reversed(proof.headers):
            if compute_digest(HEADER_DOMAIN, HEADER_CODEC.encode_value(ancestor)) != header.previous_header_hash:
                raise ProofError(f"the header of height {ancestor.height} does not precede height {header.height}")
            header = ancestor
        if self._is_enabled:
            self._verify_certificate(proof.certificate)
        if self.find_time_ms(header.height) != header.time_ms or header.height > self.highest_height:
            bisect.insort(self._block_times, (header.height, header.time_ms))
            del self._block_times[:-MAX_CACHED_BLOCK_TIMES]
            self.highest_height, self.highest_time_ms = self._block_times[-1]
        return header

    def verify_receipts(self, proof: EventProof) -> tuple[ExecutionHeader, list[Receipt]]:
        """Returns the proven header and the receipts of the proven pages, or raises ProofError."""
        header = self.verify_finality(proof.finality)
        if self._is_enabled:
            for page in proof.pages:
                verify_page(header, page)
        # The order and the repetition of pages are not proven.
        pages = sorted({page.page_index: page.page for page in proof.pages}.items())
        return header, [receipt for _, page in pages for receipt in RECEIPT_CODEC.iterate_values(page)]

    def verify_events(self, proof: EventProof) -> tuple[ExecutionHeader, Iterator[Event]]:
        """Returns the proven header and the lazily decoded events of the proven pages, or raises ProofError."""
        header, receipts = self.verify_receipts(proof)
        return header, (event for receipt in receipts for event in EVENT_CODEC.iterate_values(receipt.encoded_events))

    def _verify_certificate(self, certificate: QuorumCertificate) -> None:
        digest = compute_digest(VOTE_DOMAIN, self.chain_id + VOTE_DATA_CODEC.encode_value(certificate.data))
        # The signatures are compared too, so that each proof that the caller keeps is valid by itself.
        if self._verified_signatures.get(digest) == certificate.signatures:
            return
        signers = [entry.signer for entry in certificate.signatures]
        if len(signers) != self._quorum or signers != sorted(set(signers)) or signers[-1] >= self._validator_count:
            raise ProofError(f"expected {self._quorum} distinct validators in ascending order, got signers {signers}")
        signed_digests = [(entry.signer, entry.signature + digest) for entry in certificate.signatures]
        if (signer := self._checker.find_invalid_signer(signed_digests)) is not None:
            raise ProofError(f"the signature of validator {signer} is invalid")
        self._verified_signatures[digest] = certificate.signatures
        if len(self._verified_signatures) > MAX_CACHED_CERTIFICATES:
            del self._verified_signatures[next(iter(self._verified_signatures))]
