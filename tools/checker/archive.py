"""Decodes the compact records of archive and backfill segments, which docs/storage.md specifies."""

from collections.abc import Callable, Iterator
from typing import Any

from .codec import Record, decode, decode_prefix, encode, require
from .native import decompress_zstd
from .proofs import BATCH_DOMAIN, compute_digest

MAX_DECOMPRESSED_BYTES = 6 * 2**20
DIGEST_BYTES = 32
RESULTS_PREFIX_FIELD_COUNT = 3


class _Column:
    def __init__(self, frame: bytes) -> None:
        self.data = decompress_zstd(frame, MAX_DECOMPRESSED_BYTES)
        self.offset = 0

    def read_value(self, type_name: str) -> Any:
        value, self.offset = decode_prefix(type_name, self.data, self.offset)
        return value


class _RequestColumns:
    def __init__(self, frames: list[bytes]) -> None:
        self.counts, self.literals, self.key_indexes, self.nonces, self.expiries, self.actions = map(_Column, frames)
        self.keys: list[bytes] = []
        self.nonce = self.expiry_ms = 0

    def read_key(self) -> bytes:
        index: int = self.key_indexes.read_value("u64")
        if index == 0:
            self.keys.append(self.literals.read_value("bytes32"))
        return self.keys[index - 1]

    def read_request(self) -> bytes:
        keys = self.read_key() + (b"\1" + self.read_key() if self.actions.read_value("bool") else b"\0")
        self.nonce = (self.nonce + self.nonces.read_value("i64")) % 2**64
        self.expiry_ms = (self.expiry_ms + self.expiries.read_value("i64")) % 2**64
        body = keys + encode("u64", self.nonce) + encode("u64", self.expiry_ms) + self.actions.read_value("bytes")
        return encode("bytes", body + self.literals.read_value("bytes64"))

    def read_batch_requests(self) -> bytes:
        return b"".join(self.read_request() for _ in range(self.counts.read_value("u64")))


def decode_archived_run(payload: bytes) -> Iterator[Record]:
    offset = 0
    for _ in range(RESULTS_PREFIX_FIELD_COUNT):
        _, offset = decode_prefix("u64", payload, offset)
    blocks_frame, *request_frames, _, _ = decode("bytes[]", payload[offset:])
    return _decode_blocks(_Column(blocks_frame).data, _RequestColumns(request_frames).read_batch_requests)


def decode_archived_blocks(payload: bytes) -> Iterator[Record]:
    return _decode_blocks(_Column(decode("bytes", payload)).data, bytes)


def _decode_blocks(data: bytes, read_extracted_requests: Callable[[], bytes]) -> Iterator[Record]:
    """Yields each block, with the digests of the batches that are stored with it."""
    block_count, offset = decode_prefix("u64", data)
    last_digests: dict[int, bytes] = {}
    for _ in range(block_count):
        block, offset = decode_prefix("BlockContent", data, offset)
        batches, offset = decode_prefix("BatchContent[]", data, offset)
        _, offset = decode_prefix("u32[]", data, offset)
        require(len(batches) == len(block["batches"]), f"archived height {block['height']} has {len(batches)} batches")
        for reference, batch in zip(block["batches"], batches, strict=True):
            batch["requests"] = read_extracted_requests() + batch["requests"]
            mask = int.from_bytes(last_digests.get(batch["author"], b""))
            batch["previous_digest"] = (int.from_bytes(batch["previous_digest"]) ^ mask).to_bytes(DIGEST_BYTES)
            reference["digest"] = compute_digest(BATCH_DOMAIN, encode("BatchContent", batch))
            last_digests[batch["author"]] = reference["digest"]
        yield block


def decode_archived_proof(payload: bytes) -> Record:
    """Returns the finality proof of an archived commit's first block."""
    _, offset = decode_prefix("u64", payload)
    proof: Record = decode_prefix("FinalityProof", payload, offset)[0]
    return proof


def decode_archived_statements(payload: bytes) -> list[Record]:
    _, offset = decode_prefix("u64", payload)
    statements: list[Record] = decode("SignedStatement[]", payload[offset:])
    return statements
