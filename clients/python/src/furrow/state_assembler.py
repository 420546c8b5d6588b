"""Verifies the parts of a proof of the state, and joins them."""

from furrow.errors import ProofError
from furrow.frames import StateFrame
from furrow.proof_records import ExecutionHeader
from furrow.proofs import ProofVerifier
from furrow.proven_state import ProvenState
from furrow.state_pages import Pages, verify_multiproof

PAGES_PER_PART = 1024
# A proof has at most this many pages besides those of positions, their markets, trade keys and orders.
MAX_FIXED_PAGE_COUNT = 16


class StateAssembler:
    """Takes the parts of one proof after another, in order."""

    def __init__(self, verifier: ProofVerifier) -> None:
        # Of the incomplete proof.
        self.height = 0
        self.part_count = 0
        self._header: ExecutionHeader | None = None
        self._pages: Pages = {}
        self._verifier = verifier
        # Cancelled orders that await removal do not count towards the limit on orders.
        exchange = verifier.history.epochs[-1].configuration.exchange
        limits, market_count = exchange.limits, len(exchange.markets)
        record_count = 2 * (limits.max_orders_per_account + market_count) + limits.max_trade_keys_per_account
        self._max_part_count = 1 + (record_count + MAX_FIXED_PAGE_COUNT) // PAGES_PER_PART

    def add_part(self, frame: StateFrame) -> ProvenState | None:
        """Returns the state after the last part. Raises ProofError unless the part fits the first part's header."""
        proof, pages = frame.proof, frame.proof.multiproof.pages
        if not self.part_count == proof.part_index < proof.part_count <= self._max_part_count:
            expected = f"{self.part_count} of at most {self._max_part_count}"
            raise ProofError(f"expected part {expected}, got {proof.part_index} of {proof.part_count}")
        if len(pages) > PAGES_PER_PART:
            raise ProofError(f"a part has {len(pages)} pages; the limit is {PAGES_PER_PART}")
        header = self._header = self._header or self._verifier.verify_finality(frame.finality)
        if self._verifier.is_enabled:
            verify_multiproof(header.state_hash, proof.multiproof)
        self._pages.update((page.index, page.data) for page in pages)
        self.height, self.part_count = header.height, self.part_count + 1
        if self.part_count < proof.part_count:
            return None
        configuration = self._verifier.history.find_epoch(header.height).configuration
        state = ProvenState(configuration, header, self._pages, self._verifier.is_enabled)
        self._header, self._pages, self.part_count = None, {}, 0
        return state
