"""Fetches the epoch proofs and the headers that a message's certificates need, before the message is verified."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import aiohttp

from furrow import frames
from furrow.codec import U64, Codec
from furrow.epochs import EpochHistory
from furrow.errors import ClientClosedError, ConfigurationError, ProofError, ProtocolError
from furrow.linked_headers import MAX_PAGE_LENGTH, MIN_PAGE_LENGTH, PageRequest
from furrow.proof_records import FINALITY_CODEC, HEADER_CODEC, ExecutionHeader, QuorumCertificate
from furrow.settings import Settings

# All connections meet a new epoch at once. A faulty endpoint's download delays the others' only this long.
MAX_SHARED_DOWNLOAD_WAIT_S = 0.05
SINGLE_HEADER_CONCURRENCY = 16


@dataclass(slots=True)
class _EpochProof:
    certificate: QuorumCertificate


@dataclass(slots=True)
class _EpochPage:
    epoch: U64
    proofs: list[_EpochProof]
    encoded_blocks: list[bytes]


@dataclass(slots=True)
class _HeaderPage:
    encoded_headers: list[bytes]


@dataclass(slots=True)
class _HeightSummary:
    header: ExecutionHeader


_HEIGHT_SUMMARY_CODEC: Codec[_HeightSummary] = Codec(_HeightSummary)
_PAGE_CODEC: Codec[_EpochPage] = Codec(_EpochPage)
_HEADER_PAGE_CODEC: Codec[_HeaderPage] = Codec(_HeaderPage)
_CERTIFICATE_CODEC: Codec[QuorumCertificate] = Codec(QuorumCertificate)


def find_frame_certificate(frame: frames.ServerFrame) -> QuorumCertificate | None:
    holder = frame.proof if isinstance(frame, frames.StreamFrame) else frame
    finality = getattr(holder, "finality", None)
    return None if finality is None else finality.certificate


def list_certificates(document: Any) -> list[QuorumCertificate]:
    """Searches a parsed response, and returns the highest first. Raises ProtocolError for a malformed certificate."""
    certificates, values = [], [document]
    while values:
        value = values.pop()
        if isinstance(value, dict) and "certificate" in value:
            certificates.append(_CERTIFICATE_CODEC.parse_json(value["certificate"]))
        elif isinstance(value, dict):
            values += [member for name, member in value.items() if name != "pages"]  # Most of a proof.
        elif isinstance(value, list):
            values += value
    return sorted(certificates, key=lambda certificate: -certificate.data.height)


class EpochDownloader:
    """`fetch_object(endpoint, path)` returns a parsed response, or None for `not_found`."""

    def __init__(
        self,
        history: EpochHistory,
        fetch_object: Callable[[str, str], Awaitable[Any]],
        endpoints: list[str],
        confirmation_count: int,
        settings: Settings,
    ) -> None:
        self._history = history
        self._fetch_object = fetch_object
        self._endpoints = endpoints
        self._confirmation_count = confirmation_count
        self._settings = settings
        self._latest_download: asyncio.Future[None] | None = None
        self._trusted_download: asyncio.Task[None] | None = None
        self._is_epoch_id = False  # Whether the trusted id has turned out to be no history id.

    async def prepare_certificates(self, endpoint: str, certificates: list[QuorumCertificate]) -> None:
        """The highest is first. One that stays invalid is left to the caller's verification."""
        history, epoch_count = self._history, 0
        if certificates and not history.is_signed(certificates[0]):
            await self._join_download(endpoint, certificates[0])
        # Another download can retire further keys meanwhile.
        while self._settings.verify_proofs and epoch_count != (epoch_count := len(history.epochs)):
            for certificate in certificates:
                if (height := history.find_unlinked_height(certificate)) is None:
                    continue
                if history.is_signed(certificate):
                    await self._fetch_headers(endpoint, height)
                if history.find_unlinked_height(certificate) is not None:
                    return

    def check_endpoint_count(self) -> None:
        """Raises ConfigurationError if the endpoints are too few ever to confirm the trusted epoch."""
        if self._is_epoch_id and len(self._endpoints) < self._confirmation_count:
            raise ConfigurationError(
                f"trusted_epoch_id is an epoch_id, which needs {self._confirmation_count} endpoints; use the "
                "history_id that `furrow governance epochs` prints, or list more endpoints"
            )

    async def close(self) -> None:
        if self._trusted_download is not None:
            self._trusted_download.cancel()
            await asyncio.wait([self._trusted_download])

    async def _join_download(self, endpoint: str, certificate: QuorumCertificate) -> None:
        if self._history.missing_id is not None:
            if self._trusted_download is None or self._trusted_download.done():
                self._trusted_download = asyncio.create_task(self._fetch_trusted_epochs())
            await asyncio.wait([self._trusted_download])
        elif self._latest_download is not None and not self._latest_download.done():
            await asyncio.wait([self._latest_download], timeout=MAX_SHARED_DOWNLOAD_WAIT_S)
        if self._history.missing_id is not None or self._history.is_signed(certificate):
            return
        download = self._latest_download = asyncio.get_running_loop().create_future()
        try:
            await self._fetch_epochs(endpoint, self._history)
        finally:
            download.set_result(None)

    async def _fetch_trusted_epochs(self) -> None:
        """Retired keys can sign another sequence of epochs, also one that ends with the true closing block.

        So each endpoint's sequence is kept apart. A history id selects one. An epoch id needs f + 1 equal ones.
        """

        async def fetch_candidate(endpoint: str, candidate: EpochHistory) -> EpochHistory | None:
            with suppress(aiohttp.ClientError, OSError, ProtocolError, ClientClosedError):
                async with asyncio.timeout(self._settings.query_timeout_s):
                    await self._fetch_epochs(endpoint, candidate)
            return candidate if _has_reached_trusted_epoch(candidate) else None

        candidates = self._history.make_candidates(len(self._endpoints))
        tasks = [asyncio.create_task(fetch_candidate(*pair)) for pair in zip(self._endpoints, candidates, strict=True)]
        endpoint_counts: Counter[bytes] = Counter()
        try:
            for task in asyncio.as_completed(tasks):
                if (candidate := await task) is None:
                    continue
                history_id = candidate.epochs[-1].history_id
                endpoint_counts[history_id] += 1
                if endpoint_counts[history_id] >= self._confirmation_count or history_id == candidate.missing_id:
                    return self._history.adopt_candidate(candidate)
                self._is_epoch_id = True
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _fetch_epochs(self, endpoint: str, history: EpochHistory) -> None:
        """A candidate's download ends at the trusted epoch."""
        epochs = history.epochs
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
                    history.add_proof(block, proof.certificate)
                if _has_reached_trusted_epoch(history):
                    return
            if page.epoch <= epochs[-1].number:
                return

    async def _fetch_headers(self, endpoint: str, height: int) -> None:
        """The pages grow only while they arrive quickly, because a timeout loses the one in progress."""
        linked_headers, max_header_count = self._history.linked_headers, MIN_PAGE_LENGTH
        while True:
            if (request := linked_headers.find_next_page(height, max_header_count)) is None:
                await self._fetch_checkpoint(endpoint)
                continue
            start_time = time.monotonic()
            if linked_headers.add_page(request, await self._fetch_header_page(endpoint, request), height):
                return
            if time.monotonic() - start_time < self._settings.failover_timeout_s / 4:
                max_header_count = min(2 * max_header_count, MAX_PAGE_LENGTH)

    async def _fetch_header_page(self, endpoint: str, request: PageRequest) -> list[bytes]:
        """A node of release 0.5.0 serves only the header at or below a single height."""
        path = f"/v1/blocks/{request.height}/headers?limit={request.header_count}"
        if (body := await self._fetch_object(endpoint, path)) is not None:
            return _HEADER_PAGE_CODEC.parse_json(body).encoded_headers
        heights = range(request.height, max(request.height - SINGLE_HEADER_CONCURRENCY, -1), -1)
        fetches = (self._fetch_object(endpoint, f"/v1/blocks/{height}") for height in heights)
        encoded_headers: dict[bytes, None] = {}
        for body in await asyncio.gather(*fetches, return_exceptions=True):
            if isinstance(body, BaseException):
                if not encoded_headers:
                    raise body
                break
            encoded_headers[HEADER_CODEC.encode_value(_HEIGHT_SUMMARY_CODEC.parse_json(body).header)] = None
        return list(encoded_headers)

    async def _fetch_checkpoint(self, endpoint: str) -> None:
        """Adds a header above the last rotation of a key, which only current keys can certify."""
        height = self._history.find_last_rotation_height() + 1
        body = await self._fetch_object(endpoint, f"/v1/blocks/{height}/finality?or_next=true&min_height={height}")
        certificate = None if body is None else FINALITY_CODEC.parse_json(body).certificate
        if certificate is None or (header := certificate.data.committed_header) is None or header.height < height:
            raise ProofError(f"it has a certificate of retired keys, but none of height {height}")
        self._history.verify_certificate(certificate)
        self._history.linked_headers.add_checkpoint(header)


def _has_reached_trusted_epoch(candidate: EpochHistory) -> bool:
    return candidate.missing_id in (candidate.epochs[-1].history_id, candidate.epochs[-1].id)
