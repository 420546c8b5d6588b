"""Fetches epoch proofs before a message with a certificate of an unknown epoch is verified."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from furrow import frames
from furrow.codec import U64, Codec
from furrow.epochs import EpochHistory
from furrow.errors import ProofError
from furrow.proof_records import QuorumCertificate

# All connections meet a new epoch at once. A faulty endpoint's download delays the others' only this long.
MAX_SHARED_DOWNLOAD_WAIT_S = 0.05


@dataclass(slots=True)
class _EpochProof:
    certificate: QuorumCertificate


@dataclass(slots=True)
class _EpochPage:
    epoch: U64
    proofs: list[_EpochProof]
    encoded_blocks: list[bytes]


_PAGE_CODEC: Codec[_EpochPage] = Codec(_EpochPage)
_CERTIFICATE_CODEC: Codec[QuorumCertificate] = Codec(QuorumCertificate)


def find_frame_certificate(frame: frames.ServerFrame) -> QuorumCertificate | None:
    holder = frame.proof if isinstance(frame, frames.StreamFrame) else frame
    finality = getattr(holder, "finality", None)
    return None if finality is None else finality.certificate


def find_highest_certificate(document: Any) -> QuorumCertificate | None:
    """Searches a parsed response. Raises ProtocolError for a malformed certificate."""
    certificates, values = [], [document]
    while values:
        value = values.pop()
        if isinstance(value, dict) and "certificate" in value:
            certificates.append(_CERTIFICATE_CODEC.parse_json(value["certificate"]))
        elif isinstance(value, dict):
            values += [member for name, member in value.items() if name != "pages"]  # Most of a proof.
        elif isinstance(value, list):
            values += value
    return max(certificates, key=lambda certificate: certificate.data.height) if certificates else None


class EpochDownloader:
    """`fetch_object(endpoint, path)` returns a parsed response, or None for `not_found`."""

    def __init__(self, history: EpochHistory, fetch_object: Callable[[str, str], Awaitable[Any]]) -> None:
        self._history = history
        self._fetch_object = fetch_object
        self._latest_download: asyncio.Future[None] | None = None

    async def fetch_epochs_of(self, endpoint: str, certificate: QuorumCertificate | None) -> None:
        """Returns at once if `certificate` is valid. One that stays invalid is left to the caller's verification."""
        if certificate is None or self._history.is_valid(certificate):
            return
        if self._latest_download is not None and not self._latest_download.done():
            await asyncio.wait([self._latest_download], timeout=MAX_SHARED_DOWNLOAD_WAIT_S)
            if self._history.is_valid(certificate):
                return
        download = self._latest_download = asyncio.get_running_loop().create_future()
        try:
            await self.fetch_epochs(endpoint)
        finally:
            download.set_result(None)

    async def fetch_epochs(self, endpoint: str) -> None:
        epochs = self._history.epochs
        while True:
            first_number = epochs[-1].number
            if (body := await self._fetch_object(endpoint, f"/v1/epochs?from={first_number}")) is None:
                return
            page = _PAGE_CODEC.parse_json(body)
            if page.epoch <= first_number:
                return
            if not page.proofs or len(page.proofs) != len(page.encoded_blocks):
                raise ProofError(f"it reports epoch {page.epoch} without the proof that ends epoch {first_number}")
            for number, (block, proof) in enumerate(zip(page.encoded_blocks, page.proofs, strict=True), first_number):
                if number == epochs[-1].number:  # Another download may have added it.
                    self._history.add_proof(block, proof.certificate)
            if page.epoch <= epochs[-1].number:
                return
