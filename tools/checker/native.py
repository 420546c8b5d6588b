"""Bindings to the system's libsodium, libxxhash and libzstd."""

import ctypes
from hashlib import sha512

PUBLIC_KEY_BYTES = 32
SIGNATURE_BYTES = 64
POINT_BYTES = 32
FIELD_ORDER = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493

_sodium = ctypes.CDLL("libsodium.so.23")
_sodium.sodium_init()
_verify_detached = _sodium.crypto_sign_verify_detached
_verify_detached.argtypes = [ctypes.c_char_p, ctypes.c_char_p, ctypes.c_ulonglong, ctypes.c_char_p]

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
_xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
_xxh3.restype = ctypes.c_uint64

_decompress = ctypes.CDLL("libzstd.so.1").ZSTD_decompress
_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t]
_decompress.restype = ctypes.c_size_t


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if len(public_key) != PUBLIC_KEY_BYTES or len(signature) != SIGNATURE_BYTES:
        return False
    return not _verify_detached(signature, message, len(message), public_key)


def _compute_point(function_name: str, *operands: bytes | None) -> bytes | None:
    """Returns None if an operand is None or libsodium rejects it."""
    point = ctypes.create_string_buffer(POINT_BYTES)
    return None if None in operands or getattr(_sodium, function_name)(point, *operands) else point.raw


def _clear_cofactor(encoded: bytes) -> bytes | None:
    """Returns 8 times the point, or None if the encoding is invalid or not canonical, or the order is small."""
    point = encoded if int.from_bytes(encoded, "little") % 2**255 < FIELD_ORDER else None
    for _ in range(3):
        point = _compute_point("crypto_core_ed25519_add", point, point)
    return None if point == (1).to_bytes(POINT_BYTES, "little") else point


def can_sign_requests(public_key: bytes) -> bool:
    return _clear_cofactor(public_key) is not None


def _encode_scalar(value: int) -> bytes:
    return (value % GROUP_ORDER).to_bytes(POINT_BYTES, "little")


def verify_cofactored_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """The rule for requests in docs/cryptography.md. It accepts whatever verify_signature does."""
    if verify_signature(public_key, message, signature):
        return True
    commitment, response = signature[:POINT_BYTES], int.from_bytes(signature[POINT_BYTES:], "little")
    challenge = _encode_scalar(int.from_bytes(sha512(commitment + public_key + message).digest(), "little"))
    product = _compute_point("crypto_scalarmult_ed25519_noclamp", challenge, _clear_cofactor(public_key))
    total = _compute_point("crypto_core_ed25519_add", _clear_cofactor(commitment), product)
    expected = _compute_point("crypto_scalarmult_ed25519_base_noclamp", _encode_scalar(8 * response))
    return response < GROUP_ORDER and total is not None and total == expected


def compute_xxh3(data: bytes, seed: int) -> int:
    return int(_xxh3(data, len(data), seed % 2**64))


def decompress_zstd(frame: bytes, max_bytes: int) -> bytes:
    """Returns no bytes if `frame` is malformed or holds more than `max_bytes`."""
    output = ctypes.create_string_buffer(max_bytes)
    size = _decompress(output, max_bytes, frame, len(frame))
    return ctypes.string_at(output, size) if size <= max_bytes else b""
