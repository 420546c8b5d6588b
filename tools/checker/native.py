"""Bindings to the system's libsodium, libxxhash and libzstd."""

import ctypes

PUBLIC_KEY_BYTES = 32
SIGNATURE_BYTES = 64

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


def compute_xxh3(data: bytes, seed: int) -> int:
    return int(_xxh3(data, len(data), seed % 2**64))


def decompress_zstd(frame: bytes, max_bytes: int) -> bytes:
    """Returns no bytes if `frame` is malformed or holds more than `max_bytes`."""
    output = ctypes.create_string_buffer(max_bytes)
    size = _decompress(output, max_bytes, frame, len(frame))
    return ctypes.string_at(output, size) if size <= max_bytes else b""
