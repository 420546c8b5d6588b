"""Verifies pages of the state against a state hash, and decodes their fixed-layout records."""

import itertools
from collections.abc import Iterator
from hashlib import sha256
from typing import Generic, TypeVar

from furrow.errors import ProofError
from furrow.proof_records import Multiproof

PAGE_BYTES = 256
DIGEST_BYTES = 32
TREE_ARITY = 8
INNER_LEVEL_COUNT = 9
_ZERO_NODE = bytes(PAGE_BYTES)
_ZERO_DIGEST = bytes(DIGEST_BYTES)

Pages = dict[int, bytes]  # By page index.
R = TypeVar("R")


def _hash_node(node: bytes) -> bytes:
    return _ZERO_DIGEST if node == _ZERO_NODE else sha256(node).digest()


def _hash_level(digests: dict[int, bytes], masks: Iterator[int], siblings: Iterator[bytes]) -> dict[int, bytes]:
    """Returns the digests of the parents of `digests`, whose keys are ascending node indexes."""
    parent_digests = {}
    for parent_index in dict.fromkeys(index // TREE_ARITY for index in digests):
        if (mask := next(masks, None)) is None:
            raise ProofError("sibling_masks is too short")
        children = []
        for position in range(TREE_ARITY):
            digest = digests.get(parent_index * TREE_ARITY + position)
            if mask >> position & 1:
                if digest is not None:
                    raise ProofError("sibling_masks selects a node that the pages determine")
                if (digest := next(siblings, _ZERO_DIGEST)) == _ZERO_DIGEST:
                    raise ProofError("sibling_digests is too short or has a zero digest")
            children.append(digest or _ZERO_DIGEST)
        parent_digests[parent_index] = _hash_node(b"".join(children))
    return parent_digests


def verify_multiproof(state_hash: bytes, proof: Multiproof) -> None:
    if any(first.index >= second.index for first, second in itertools.pairwise(proof.pages)):
        raise ProofError("the indexes of the state pages do not ascend")
    if any(len(page.data) != PAGE_BYTES for page in proof.pages) or len(proof.sibling_digests) % DIGEST_BYTES:
        raise ProofError(f"expected state pages of {PAGE_BYTES} bytes and digests of {DIGEST_BYTES} bytes")
    masks, offsets = iter(proof.sibling_masks), range(0, len(proof.sibling_digests), DIGEST_BYTES)
    siblings = (proof.sibling_digests[offset : offset + DIGEST_BYTES] for offset in offsets)
    digests = {page.index: _hash_node(page.data) for page in proof.pages}
    for _ in range(INNER_LEVEL_COUNT):
        digests = _hash_level(digests, masks, siblings)
    if digests != {0: state_hash} or next(itertools.chain(masks, siblings), None) is not None:
        raise ProofError(f"{len(proof.pages)} state pages do not match the state_hash {state_hash.hex()}")


class Table(Generic[R]):
    """An array of records in consecutive pages. `fields` has the offset and the type of each field of `record_type`."""

    def __init__(
        self, record_type: type[R], first_page: int, capacity: int, record_size: int, fields: dict[str, tuple[int, str]]
    ) -> None:
        self.first_page = first_page
        self.record_size = record_size
        self._record_type = record_type
        self._capacity = capacity
        self._records_per_page = PAGE_BYTES // record_size
        self._fields: list[tuple[slice, str]] = []
        for offset, type_name in fields.values():
            size = int(type_name.removeprefix("bytes")) if type_name.startswith("bytes") else int(type_name[1:]) // 8
            self._fields.append((slice(offset, offset + size), type_name[0]))

    def read_record(self, pages: Pages, index: int) -> R:
        page_offset, position = divmod(index, self._records_per_page)
        page = pages.get(self.first_page + page_offset)
        if page is None or index >= self._capacity:
            raise ProofError(f"the proof lacks the {self._record_type.__name__} at index {index}")
        data = page[position * self.record_size :]
        values = [
            data[span] if kind == "b" else int.from_bytes(data[span], "little", signed=kind == "i")
            for span, kind in self._fields
        ]
        return self._record_type(*values)

    def iterate_records(self, pages: Pages) -> Iterator[tuple[int, R]]:
        """Yields the index and the content of each of this table's records in `pages`, whether used or not."""
        for page_index in pages:
            if 0 <= (first_index := (page_index - self.first_page) * self._records_per_page) < self._capacity:
                for index in range(first_index, min(first_index + self._records_per_page, self._capacity)):
                    yield index, self.read_record(pages, index)
