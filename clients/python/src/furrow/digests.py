"""Domain-separated SHA-256."""

from hashlib import sha256

GENESIS_DOMAIN = b"\x10"
REQUEST_DOMAIN = b"\x11"
BLOCK_DOMAIN = b"\x13"
HEADER_DOMAIN = b"\x14"
VOTE_DOMAIN = b"\x17"
EPOCH_HISTORY_DOMAIN = b"\x1d"


def compute_digest(domain: bytes, content: bytes) -> bytes:
    return sha256(domain + content).digest()
