"""The headers that a hash chain links to a header that current validator keys have certified."""

import bisect
import itertools
from dataclasses import dataclass

from furrow.digests import HEADER_DOMAIN, compute_digest
from furrow.errors import ProofError
from furrow.proof_records import HEADER_CODEC, ExecutionHeader

MIN_PAGE_LENGTH = 64
MAX_PAGE_LENGTH = 4096
MAX_CACHED_HEADERS = 8 * MAX_PAGE_LENGTH
_DIGEST_BYTES = 32


def hash_header(header: ExecutionHeader) -> bytes:
    return compute_digest(HEADER_DOMAIN, HEADER_CODEC.encode_value(header))


@dataclass(frozen=True, slots=True)
class PageRequest:
    """Asks for the last header up to `height`, whose hash is `header_hash`, and its predecessors."""

    height: int
    header_hash: bytes
    header_count: int


def _add_recent_hashes(cache: dict[bytes, None], hashes: list[bytes]) -> None:
    for header_hash in hashes:
        cache.pop(header_hash, None)
        cache[header_hash] = None
    if len(cache) > MAX_CACHED_HEADERS:
        for header_hash in list(itertools.islice(cache, MAX_PAGE_LENGTH)):
            del cache[header_hash]


class LinkedHeaders:
    """The chain is followed downwards in pages. Each page leaves a checkpoint, at which any endpoint resumes."""

    def __init__(self) -> None:
        self._checkpoints: list[
            tuple[int, bytes]
        ] = []  # Ascending heights, each with the hash of the last header up to it.
        self._page_hashes: dict[bytes, None] = {}
        # The proofs of one response can span more pages than are cached.
        self._used_hashes: dict[bytes, None] = {}

    def contains_header(self, header: ExecutionHeader) -> bool:
        header_hash = hash_header(header)
        if is_linked := header_hash in self._page_hashes or header_hash in self._used_hashes:
            _add_recent_hashes(self._used_hashes, [header_hash])
        return is_linked

    def add_checkpoint(self, header: ExecutionHeader) -> None:
        """`header` is known to be committed."""
        self._insert_checkpoint(header.height, hash_header(header))

    def _insert_checkpoint(self, height: int, header_hash: bytes) -> None:
        """Drops the next checkpoint if one page spans its neighbors, so that short pages do not multiply them."""
        checkpoints, index = self._checkpoints, bisect.bisect_left(self._checkpoints, (height, b""))
        if checkpoints[index : index + 1] != [(height, header_hash)]:
            checkpoints.insert(index, (height, header_hash))
        if index + 2 < len(checkpoints) and checkpoints[index + 2][0] - height < MAX_PAGE_LENGTH:
            del checkpoints[index + 1]

    def find_next_page(self, height: int, max_header_count: int) -> PageRequest | None:
        """Returns the next page on the way to `height`, or None without a checkpoint at or above that."""
        if (index := bisect.bisect_left(self._checkpoints, (height, b""))) == len(self._checkpoints):
            return None
        checkpoint_height, header_hash = self._checkpoints[index]
        # Twice the distance also covers the next heights of a reader that moves downwards.
        header_count = min(max(2 * (checkpoint_height - height), MIN_PAGE_LENGTH), max_header_count)
        return PageRequest(checkpoint_height, header_hash, header_count)

    def add_page(self, request: PageRequest, encoded_headers: list[bytes], height: int) -> bool:
        """Returns whether the descending headers reach `height`, which decides it. Raises ProofError for false ones."""
        hashes = [compute_digest(HEADER_DOMAIN, header) for header in encoded_headers]
        # A header ends with its previous_header_hash.
        if hashes != [request.header_hash, *(header[-_DIGEST_BYTES:] for header in encoded_headers[:-1])]:
            raise ProofError(f"the headers do not link to height {request.height}")
        lowest_header = HEADER_CODEC.decode_value(encoded_headers[-1])
        is_reached = lowest_header.height <= height
        if len(hashes) > request.header_count:
            raise ProofError(f"expected {request.header_count} headers from height {request.height}, got {len(hashes)}")
        if lowest_header.height > 0:
            self._insert_checkpoint(lowest_header.height - 1, lowest_header.previous_header_hash)
        _add_recent_hashes(self._page_hashes, hashes)
        return is_reached
