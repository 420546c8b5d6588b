"""Verifies pages of the state against a state hash, and decodes their fixed-layout records."""

import itertools
import operator
import struct
from collections.abc import Callable, Iterator, Sequence
from hashlib import sha256
from typing import Any, Generic, TypeVar

from furrow.errors import ProofError
from furrow.proof_records import Multiproof

PAGE_BYTES = 256
DIGEST_BYTES = 32
TREE_ARITY = 8
INNER_LEVEL_COUNT = 9
_ZERO_NODE = bytes(PAGE_BYTES)
_ZERO_DIGEST = bytes(DIGEST_BYTES)
_STRUCT_CODES = {"u8": "B", "u16": "H", "u32": "I", "u64": "Q", "i32": "i", "i64": "q"}

Pages = dict[int, bytes]  # By page index.
R = TypeVar("R")


def _hash_node(node: bytes) -> bytes:
    return _ZERO_DIGEST if node == _ZERO_NODE else sha256(node).digest()


def _make_children_getter(mask: int) -> Callable[[list[bytes]], tuple[bytes, ...]]:
    """The getter takes the siblings that `mask` selects, followed by the zero digest, and returns all children."""
    indexes = itertools.count()
    return operator.itemgetter(*(next(indexes) if mask >> position & 1 else -1 for position in range(TREE_ARITY)))


_CHILDREN_GETTERS = [_make_children_getter(mask) for mask in range(1 << TREE_ARITY)]


def _hash_level(digests: dict[int, bytes], masks: Iterator[int], siblings: Iterator[bytes]) -> dict[int, bytes]:
    """Returns the digests of the parents of `digests`, whose keys are ascending node indexes."""
    parents: dict[int, list[bytes]] = {}
    for index, digest in digests.items():
        parent_index, position = divmod(index, TREE_ARITY)
        if parent_index not in parents:
            if (mask := next(masks, None)) is None:
                raise ProofError("sibling_masks is too short")
            selected = [*itertools.islice(siblings, mask.bit_count()), _ZERO_DIGEST]
            if selected.index(_ZERO_DIGEST) < mask.bit_count():
                raise ProofError("sibling_digests is too short or has a zero digest")
            children = parents[parent_index] = list(_CHILDREN_GETTERS[mask](selected))
        if children[position] != _ZERO_DIGEST:
            raise ProofError("sibling_masks selects a node that the pages determine")
        children[position] = digest
    return {index: _hash_node(b"".join(children)) for index, children in parents.items()}


def verify_multiproof(state_hash: bytes, proof: Multiproof) -> None:
    if any(first.index >= second.index for first, second in itertools.pairwise(proof.pages)):
        raise ProofError("the indexes of the state pages do not ascend")
    if any(len(page.data) != PAGE_BYTES for page in proof.pages) or len(proof.sibling_digests) % DIGEST_BYTES:
        raise ProofError(f"expected state pages of {PAGE_BYTES} bytes and digests of {DIGEST_BYTES} bytes")
    masks = iter(proof.sibling_masks)
    siblings = map(operator.itemgetter(0), struct.iter_unpack(f"{DIGEST_BYTES}s", proof.sibling_digests))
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
        self._field_names = list(fields)
        # The index and the signedness of each integer that `struct` returns as bytes.
        self._wide_fields: list[tuple[int, bool]] = []
        layout = "<"
        for index, (offset, type_name) in enumerate(fields.values()):
            code = _STRUCT_CODES.get(type_name)
            if type_name.startswith("bytes"):
                code = f"{type_name.removeprefix('bytes')}s"
            elif code is None:
                code = f"{int(type_name[1:]) // 8}s"
                self._wide_fields.append((index, type_name.startswith("i")))
            layout += f"{offset - struct.calcsize(layout)}x{code}"
        self._layout = struct.Struct(f"{layout}{record_size - struct.calcsize(layout)}x")

    def read_record(self, pages: Pages, index: int) -> R:
        page_offset, position = divmod(index, self._records_per_page)
        page = pages.get(self.first_page + page_offset)
        if page is None or index >= self._capacity:
            raise ProofError(f"the proof lacks the {self._record_type.__name__} at index {index}")
        return self._make_record(self._layout.unpack_from(page, position * self.record_size))

    def iterate_records(self, pages: Pages) -> Iterator[tuple[int, R]]:
        """Yields the index and the content of each of this table's records in `pages`, whether used or not."""
        return ((index, self._make_record(values)) for index, values in self._iterate_values(pages))

    def list_account_records(self, pages: Pages, account_id: int) -> list[R]:
        """Returns the records in `pages` whose `account` is `account_id`, whether used or not."""
        field_index = self._field_names.index("account")
        rows = self._iterate_values(pages)
        return [self._make_record(values) for _, values in rows if values[field_index] == account_id]

    def _iterate_values(self, pages: Pages) -> Iterator[tuple[int, tuple[Any, ...]]]:
        end_page = self.first_page + -(-self._capacity // self._records_per_page)
        for page_index in [index for index in pages if self.first_page <= index < end_page]:
            first_index = (page_index - self.first_page) * self._records_per_page
            size = min(self._records_per_page, self._capacity - first_index) * self.record_size
            yield from enumerate(self._layout.iter_unpack(pages[page_index][:size]), first_index)

    def _make_record(self, values: Sequence[Any]) -> R:
        if self._wide_fields:
            values = list(values)
            for index, is_signed in self._wide_fields:
                values[index] = int.from_bytes(values[index], "little", signed=is_signed)
        return self._record_type(*values)
