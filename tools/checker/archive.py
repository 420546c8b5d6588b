"""Decodes the compact records of archive and backfill segments, which docs/storage.md specifies."""

from collections.abc import Iterator

from .codec import Record, decode, decode_prefix, encode, require
from .native import decompress_zstd
from .proofs import BATCH_DOMAIN, compute_digest

MAX_DECOMPRESSED_BYTES = 4 * 2**20
DIGEST_BYTES = 32


def decode_archived_blocks(payload: bytes) -> Iterator[Record]:
    """Yields each block, with the digests of the batches that are stored with it."""
    data = decompress_zstd(decode("bytes", payload), MAX_DECOMPRESSED_BYTES)
    block_count, offset = decode_prefix("u64", data)
    last_digests: dict[int, bytes] = {}
    for _ in range(block_count):
        block, offset = decode_prefix("BlockContent", data, offset)
        batches, offset = decode_prefix("BatchContent[]", data, offset)
        _, offset = decode_prefix("u32[]", data, offset)
        require(len(batches) == len(block["batches"]), f"archived height {block['height']} has {len(batches)} batches")
        for reference, batch in zip(block["batches"], batches, strict=True):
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
