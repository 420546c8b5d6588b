"""Verifies that result pages belong to a committed block."""

import bisect
from collections.abc import Iterator
from hashlib import sha256

from furrow.digests import HEADER_DOMAIN, compute_digest
from furrow.epochs import EpochHistory
from furrow.errors import ProofError
from furrow.events import EVENT_CODEC, RECEIPT_CODEC, Event, Receipt
from furrow.genesis import Genesis
from furrow.proof_records import (
    HEADER_CODEC,
    EventProof,
    ExecutionHeader,
    FinalityProof,
    PageProof,
)

MAX_CACHED_BLOCK_TIMES = 1024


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


def decode_events(receipts: list[Receipt]) -> Iterator[Event]:
    return (event for receipt in receipts for event in EVENT_CODEC.iterate_values(receipt.encoded_events))


class ProofVerifier:
    """Verifies proofs against the epochs in `history`. With `is_enabled` false, it only decodes them."""

    def __init__(self, genesis: Genesis, is_enabled: bool = True, trusted_epoch_id: str | None = None) -> None:
        self.chain_id = genesis.chain_id
        # Of all proofs so far.
        self.highest_height = 0
        self.highest_time_ms = 0
        self._block_times: list[tuple[int, int]] = []  # The highest proven heights, ascending, each with its time_ms.
        self.is_enabled = is_enabled
        self.history = EpochHistory(genesis, trusted_epoch_id)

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
        if self.is_enabled:
            self.history.verify_certificate(proof.certificate)
        if self.find_time_ms(header.height) != header.time_ms or header.height > self.highest_height:
            bisect.insort(self._block_times, (header.height, header.time_ms))
            del self._block_times[:-MAX_CACHED_BLOCK_TIMES]
            self.highest_height, self.highest_time_ms = self._block_times[-1]
        return header

    def verify_receipts(self, proof: EventProof) -> tuple[ExecutionHeader, list[Receipt]]:
        """Returns the proven header and the receipts of the proven pages, or raises ProofError."""
        header = self.verify_finality(proof.finality)
        if self.is_enabled:
            for page in proof.pages:
                verify_page(header, page)
        # The order and the repetition of pages are not proven.
        pages = sorted({page.page_index: page.page for page in proof.pages}.items())
        return header, [receipt for _, page in pages for receipt in RECEIPT_CODEC.iterate_values(page)]

    def verify_events(self, proof: EventProof) -> tuple[ExecutionHeader, Iterator[Event]]:
        """Returns the proven header and the lazily decoded events of the proven pages, or raises ProofError."""
        header, receipts = self.verify_receipts(proof)
        return header, decode_events(receipts)
