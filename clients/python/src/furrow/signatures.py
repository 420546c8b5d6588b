"""Checks a certificate's signatures on several threads. libsodium runs without the interpreter lock."""

import os
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

MAX_THREAD_COUNT = 3
# Fewer signatures than this take less time than waking a thread.
MIN_SIGNATURES_PER_THREAD = 12

SignedDigests = list[tuple[int, bytes]]  # Each signer's index, and its signature followed by the digest.


def _count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


class SignatureChecker:
    """Its threads start with the first large certificate, and end when the checker is garbage collected."""

    def __init__(self) -> None:
        self._thread_count = min(MAX_THREAD_COUNT, _count_usable_cores())
        self._executor = ThreadPoolExecutor(MAX_THREAD_COUNT - 1, "furrow-verify")

    def find_invalid_signer(self, public_keys: list[bytes], signed_digests: SignedDigests) -> int | None:
        """Consumes `signed_digests`. All threads take from that list, so a thread that starts late delays nothing."""
        thread_count = min(self._thread_count, len(signed_digests) // MIN_SIGNATURES_PER_THREAD)
        futures: list[Future[int | None]] = []
        # An executor takes no work once the main thread has ended, as in an `atexit` handler that cancels orders.
        with suppress(RuntimeError):
            while len(futures) < thread_count - 1:
                futures.append(self._executor.submit(self._check_signatures, public_keys, signed_digests))
        signers = [self._check_signatures(public_keys, signed_digests)]
        signers += [future.result() for future in futures if not future.cancel()]
        return min((signer for signer in signers if signer is not None), default=None)

    def _check_signatures(self, public_keys: list[bytes], signed_digests: SignedDigests) -> int | None:
        while True:
            try:
                signer, signed_digest = signed_digests.pop(0)
            except IndexError:
                return None
            try:
                crypto_sign_open(signed_digest, public_keys[signer])
            except BadSignatureError:
                return signer
