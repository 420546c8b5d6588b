"""HTTP requests and WebSocket handshakes. No response can redirect them, and each has a size limit."""

import asyncio
import json
import logging
import operator
import statistics
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from typing import Any

import aiohttp

from furrow.codec import U64, Codec
from furrow.endpoints import EndpointRanking
from furrow.epoch_download import EpochDownloader, list_certificates
from furrow.epochs import EpochHistory
from furrow.errors import ClientClosedError, ConfigurationError, InvalidInputError, ProtocolError, SizeLimitError
from furrow.genesis import Genesis, get_max_faulty_count
from furrow.limit_scale import LimitScale
from furrow.settings import Settings

SUBPROTOCOL = "furrow.binary.v1"
# Of a WebSocket message or a page of history, until correct endpoints exceed it.
MAX_MESSAGE_BYTES = 32 << 20
MAX_STATE_RESPONSE_BYTES = 4 << 20
MAX_STATUS_BYTES = 64 << 10
# A parsed JSON value takes up to 25 times its text, so the values are limited as well as the bytes.
MIN_BYTES_PER_JSON_VALUE = 16
# The delay after every endpoint has failed once.
RETRY_DELAY_S = 0.25
# The assumed upper bound of a round trip until one is measured.
DEFAULT_ROUND_TRIP_S = 0.25
MIN_RESPONSE_TIMEOUT_S = 0.15
# An endpoint's chain id and progress are checked again before any use after this long.
STATUS_LIFETIME_S = 0.25
# A commit takes at most this many block intervals while the leaders are correct.
COMMIT_INTERVAL_COUNT = 4
# A node is stalled after this long without a commit, in addition to those intervals.
MAX_COMMIT_DELAY_MS = 2000
# The failures of one endpoint. OSError includes TimeoutError.
ENDPOINT_ERRORS = (aiohttp.ClientError, OSError, ProtocolError)
_GZIP_WINDOW_BITS = zlib.MAX_WBITS + 16  # The addend selects the gzip format.

logger = logging.getLogger("furrow")


class NotAnApiError(ProtocolError):
    """The endpoint answers, but not with the client API."""


class NoWebSocketError(NotAnApiError):
    """The endpoint has a status, but has never completed a WebSocket handshake."""


class WrongChainError(ProtocolError):
    """The endpoint reports another chain id than the genesis."""


class HistoryUnavailableError(ProtocolError):
    """The endpoint lacks the blocks that the answer needs."""


class StaleAnswerError(ProtocolError):
    """The endpoint's state may be older than the chain's, possibly by only milliseconds."""


def get_max_commit_age_ms(genesis: Genesis) -> int:
    return MAX_COMMIT_DELAY_MS + COMMIT_INTERVAL_COUNT * genesis.block_interval_ms


@dataclass(slots=True)
class _NodeProgress:
    time_ms: U64
    committed_time_ms: U64
    last_commit_age_ms: U64 | None
    refusal: str | None
    recovering: bool
    syncing: bool

    def is_stalled(self, genesis: Genesis) -> bool:
        max_age_ms = get_max_commit_age_ms(genesis)
        if self.last_commit_age_ms is None or self.last_commit_age_ms > max_age_ms:
            return True
        has_old_block = self.time_ms - self.committed_time_ms > max_age_ms + 2 * genesis.max_clock_skew_ms
        return has_old_block or self.recovering or self.syncing or self.refusal == "no_quorum"


@dataclass(slots=True)
class _CheckedStatus:
    check_time: float
    is_stalled: bool
    progress: _NodeProgress


_PROGRESS_CODEC: Codec[_NodeProgress] = Codec(_NodeProgress)


@contextmanager
def convert_library_errors() -> Iterator[None]:
    """aiohttp raises exceptions such as ValueError for some malformed responses."""
    try:
        yield
    except (*ENDPOINT_ERRORS, ClientClosedError):
        raise
    except Exception as error:
        raise ProtocolError(f"cannot process the response: {error!r:.200}") from error


async def _reject_redirect(_session: object, _context: object, parameters: aiohttp.TraceRequestRedirectParams) -> None:
    parameters.response.close()
    raise NotAnApiError(f"it redirects to {parameters.response.headers.get('Location')!r:.200}")


async def _record_new_connection(_session: object, context: Any, _parameters: object) -> None:
    if context.trace_request_ctx is not None:
        context.trace_request_ctx["is_new_connection"] = True


async def _read_body(response: aiohttp.ClientResponse, max_bytes: int, on_chunk: Callable[[int], None]) -> bytearray:
    body = bytearray()
    async for chunk in response.content.iter_any():
        on_chunk(len(chunk))
        body += chunk
        if max(len(body), response.content_length or 0) > max_bytes:
            raise SizeLimitError(f"the response to {response.url.path} exceeds {max_bytes} bytes")
    if response.headers.get("Content-Encoding") == "gzip":  # aiohttp would decompress without a limit.
        body = bytearray(zlib.decompressobj(_GZIP_WINDOW_BITS).decompress(body, max_bytes + 1))
        if len(body) > max_bytes:
            raise SizeLimitError(f"the decompressed response to {response.url.path} exceeds {max_bytes} bytes")
    if sum(map(body.count, b",[{")) > max_bytes // MIN_BYTES_PER_JSON_VALUE:
        raise SizeLimitError(f"the response to {response.url.path} has too many JSON values")
    return body


def _parse_response(path: str, status: int, body: bytearray) -> Any:
    if status == HTTPStatus.NOT_FOUND:
        return None
    if status != HTTPStatus.OK:
        error_type = HistoryUnavailableError if status == HTTPStatus.GONE else ConnectionError
        cause = body[:200].decode(errors="replace")
        if status == HTTPStatus.BAD_REQUEST and "unknown field" in cause:
            cause += "; upgrade the node if its release is older than this client's"
        raise error_type(f"HTTP status {status} for {path}: {cause}")
    try:
        value = json.loads(body)
    except (ValueError, RecursionError):
        value = None
    if not isinstance(value, dict):
        raise NotAnApiError(f"the response to {path} is not a JSON object: {bytes(body[:40])!r}")
    return value


class Transport:
    """Connects to `endpoints`. It belongs to the event loop of its first use."""

    def __init__(self, endpoints: list[str], settings: Settings, genesis: Genesis, history: EpochHistory) -> None:
        self.endpoints = endpoints
        self.ranking = EndpointRanking(endpoints)
        self.settings = settings
        self.genesis = genesis
        max_faulty_count = settings.max_faulty_endpoints
        # This many endpoints include a correct one, so an unprovable statement needs this many.
        self.confirmation_count = 1 + (get_max_faulty_count(genesis) if max_faulty_count is None else max_faulty_count)
        self.epoch_downloader = EpochDownloader(
            history, self._fetch_epoch_page, endpoints, self.confirmation_count, settings
        )
        # For a decision that is no answer, such as to raise a limit or to give up, all endpoints suffice if fewer.
        self.agreement_count = min(self.confirmation_count, len(endpoints))
        # Of MAX_MESSAGE_BYTES. A single endpoint raises it only if `max_faulty_endpoints` is 0.
        self.size_scale = LimitScale(min(self.confirmation_count, max(2, len(endpoints))))
        self.list_length_scale = LimitScale(self.agreement_count)  # Of MAX_LIST_LENGTH.
        self.download_counts: Counter[str] = Counter()  # Of the answers that are arriving, by endpoint.
        self.received_bytes: Counter[str] = Counter()  # Of all HTTP responses, by endpoint.
        self.is_closed = False
        self.execute_log_call: Callable[[Callable[[], None]], None] = operator.call
        self._loop: asyncio.AbstractEventLoop | None = None
        self._session: aiohttp.ClientSession | None = None
        self._checked_endpoints: dict[str, _CheckedStatus] = {}
        self._configuration_errors: dict[str, Exception] = {}
        # Those that have ever given this chain's status, and those that have ever completed a WebSocket handshake.
        self._api_endpoints: set[str] = set()
        self._socket_endpoints: set[str] = set()

    def check_event_loop(self) -> None:
        """Raises InvalidInputError on any event loop but that of the first call, where a wait would never end."""
        loop = asyncio.get_running_loop()
        self._loop = self._loop or loop
        if loop is not self._loop:
            raise InvalidInputError(
                "the Client belongs to another event loop; create one for each, or a BlockingClient"
            )

    def get_response_timeout_s(self, endpoint: str, round_trip_count: int) -> float:
        """Returns the time after which an exchange of `round_trip_count` round trips is overdue."""
        timeout_s = round_trip_count * self.ranking.get_round_trip_bound_s(endpoint, DEFAULT_ROUND_TRIP_S)
        return min(MIN_RESPONSE_TIMEOUT_S + timeout_s, self.settings.failover_timeout_s)

    def log_message(self, level: int, message: str, *arguments: object) -> None:
        self.execute_log_call(partial(logger.log, level, message, *arguments))

    def record_failure(self, endpoint: str, error: Exception) -> None:
        level = logging.WARNING if isinstance(error, ProtocolError) else logging.INFO
        self.log_message(level, "%s failed: %r", endpoint, error)
        self.ranking.demote_endpoint(endpoint)
        self._checked_endpoints.pop(endpoint, None)
        self._configuration_errors.pop(endpoint, None)
        # A reverse proxy can give any answer, or another certificate, while it or its node restarts.
        is_wrong_url = isinstance(error, NotAnApiError | aiohttp.ClientSSLError) and endpoint not in self._api_endpoints
        if is_wrong_url or isinstance(error, NoWebSocketError | WrongChainError):
            self._configuration_errors[endpoint] = error

    def record_size_excess(self, endpoint: str, size_scale: int) -> None:
        self.size_scale.record_excess(endpoint, size_scale)
        if self.size_scale.get_scale() == size_scale:
            message = (
                "%s exceeded the size limit; if only it has the block and you trust it, set max_faulty_endpoints=0"
            )
            self.log_message(logging.WARNING, message, endpoint)

    def check_configuration(self) -> None:
        """Raises ConfigurationError if no retry can reach this chain through the endpoints."""
        errors = self._configuration_errors
        wrong_chain_count = sum(isinstance(error, WrongChainError) for error in errors.values())
        has_wrong_genesis = wrong_chain_count >= self.confirmation_count and not self._checked_endpoints
        if has_wrong_genesis or len(errors) == len(self.endpoints):
            endpoint, error = next(reversed(errors.items()))
            raise ConfigurationError(f"{len(errors)} endpoints cannot serve this client; {endpoint}: {error}")

    async def fetch_status(self, endpoint: str) -> dict[str, Any]:
        """Also measures the round trip and checks the chain id."""
        start_time = time.monotonic()
        status: dict[str, Any] | None = await self._fetch_object(endpoint, "/v1/status", MAX_STATUS_BYTES)
        if status is None or "chain_id" not in status:
            raise NotAnApiError("it has no /v1/status; expected the URL of a node's client API")
        if status["chain_id"] != (chain_id := self.genesis.chain_id.hex()):
            raise WrongChainError(f"it reports chain_id {status['chain_id']!s:.64}, but the genesis has {chain_id}")
        self.ranking.record_round_trip(endpoint, time.monotonic() - start_time)
        progress = _PROGRESS_CODEC.parse_json(status)
        is_stalled = progress.is_stalled(self.genesis)
        self._checked_endpoints[endpoint] = _CheckedStatus(time.monotonic(), is_stalled, progress)
        self._configuration_errors.pop(endpoint, None)
        self._api_endpoints.add(endpoint)
        return status

    def is_stalled(self, endpoint: str) -> bool:
        """By its latest status. Either the node is behind or cut off, or the chain has halted."""
        return endpoint in self._checked_endpoints and self._checked_endpoints[endpoint].is_stalled

    def get_refusal_code(self, endpoint: str) -> str | None:
        """Returns the `refusal` of its latest status."""
        status = self._checked_endpoints.get(endpoint)
        return status.progress.refusal if status else None

    def estimate_node_time_ms(self, monotonic_time: float) -> float:
        """Returns the median of the nodes' clocks at `monotonic_time`, less the one-way delay; infinity if unknown."""
        statuses = self._checked_endpoints.values()
        times_ms = [status.progress.time_ms + 1000 * (monotonic_time - status.check_time) for status in statuses]
        return statistics.median_low(times_ms or [float("inf")])

    async def fetch_json(self, endpoint: str, path: str, silence_timeout_s: float | None = None) -> Any:
        """Returns None for `not_found`, and raises one of ENDPOINT_ERRORS for any other failure.

        With `silence_timeout_s`, the caller must limit the total time, which is otherwise `failover_timeout_s`.
        """
        await self._refresh_status(endpoint)
        if "proofs=true" not in path:
            return await self._fetch_object(endpoint, path, MAX_STATE_RESPONSE_BYTES, silence_timeout_s)
        size_scale = self.size_scale.get_scale()
        try:
            return await self._fetch_object(endpoint, path, size_scale * MAX_MESSAGE_BYTES, silence_timeout_s)
        except SizeLimitError:
            self.record_size_excess(endpoint, size_scale)
            raise

    async def fetch_proof(self, endpoint: str, path: str, silence_timeout_s: float) -> Any:
        """Like `fetch_json`, but in a single request, because a verified proof needs no check of the chain id."""
        if not self.settings.verify_proofs:
            return await self.fetch_json(endpoint, path, silence_timeout_s)
        status, body, _ = await self._fetch_response(endpoint, path, MAX_STATE_RESPONSE_BYTES, silence_timeout_s)
        if status == HTTPStatus.NOT_FOUND:
            await self._refresh_status(endpoint)
        return await self._parse_proven_response(endpoint, path, status, body)

    @contextmanager
    def track_download(self, endpoint: str) -> Iterator[None]:
        self.download_counts[endpoint] += 1
        try:
            yield
        finally:
            self.download_counts[endpoint] -= 1

    async def open_socket(self, endpoint: str, max_message_bytes: int) -> aiohttp.ClientWebSocketResponse:
        """The caller answers pings."""
        async with asyncio.timeout(self.settings.failover_timeout_s):
            await self._refresh_status(endpoint)
            try:
                socket = await self._get_session().ws_connect(
                    endpoint + "/v1/ws", protocols=[SUBPROTOCOL], max_msg_size=max_message_bytes, autoping=False
                )
            except aiohttp.WSServerHandshakeError as error:
                if error.status >= HTTPStatus.TOO_MANY_REQUESTS or endpoint in self._socket_endpoints:
                    raise
                message = f"it answers the WebSocket handshake with HTTP status {error.status}"
                raise NoWebSocketError(message) from None
            except NotAnApiError as error:  # A redirect.
                if endpoint in self._socket_endpoints:
                    raise
                raise NoWebSocketError(str(error)) from None
        self._socket_endpoints.add(endpoint)
        return socket

    async def close(self) -> None:
        self.is_closed = True
        await self.epoch_downloader.close()
        if self._session is not None:
            await self._session.close()

    async def _refresh_status(self, endpoint: str) -> None:
        status = self._checked_endpoints.get(endpoint)
        if status is None or time.monotonic() > status.check_time + STATUS_LIFETIME_S:
            await self.fetch_status(endpoint)

    async def _fetch_object(
        self, endpoint: str, path: str, max_bytes: int, silence_timeout_s: float | None = None
    ) -> Any:
        status, body, is_new_connection = await self._fetch_response(endpoint, path, max_bytes, silence_timeout_s)
        if is_new_connection and path != "/v1/status":
            await self.fetch_status(endpoint)  # Another chain's node may have taken the address.
        return await self._parse_proven_response(endpoint, path, status, body)

    async def _parse_proven_response(self, endpoint: str, path: str, status: int, body: bytearray) -> Any:
        """Also fetches the epochs and the headers that the response's certificates need."""
        document = _parse_response(path, status, body)
        if self.settings.verify_proofs and b'"certificate"' in body:
            await self.epoch_downloader.prepare_certificates(endpoint, list_certificates(document))
        return document

    async def _fetch_epoch_page(self, endpoint: str, path: str) -> Any:
        status, body, _ = await self._fetch_response(endpoint, path, MAX_STATE_RESPONSE_BYTES, None)
        return _parse_response(path, status, body)

    async def _fetch_response(
        self, endpoint: str, path: str, max_bytes: int, silence_timeout_s: float | None
    ) -> tuple[int, bytearray, bool]:
        """Returns the HTTP status, the body and whether the connection is new."""

        def record_chunk(byte_count: int) -> None:
            self.received_bytes[endpoint] += byte_count
            if silence_timeout_s is not None:
                timeout.reschedule(asyncio.get_running_loop().time() + silence_timeout_s)

        trace = {"is_new_connection": False}
        with convert_library_errors():
            async with (
                asyncio.timeout(silence_timeout_s or self.settings.failover_timeout_s) as timeout,
                self._get_session().get(endpoint + path, trace_request_ctx=trace) as response,
            ):
                with self.track_download(endpoint):
                    body = await _read_body(response, max_bytes, record_chunk)
        return response.status, body, trace["is_new_connection"]

    def _get_session(self) -> aiohttp.ClientSession:
        if self.is_closed:
            raise ClientClosedError
        if self._session is None:
            # ws_connect has no allow_redirects parameter, but this signal precedes every redirect.
            tracing = aiohttp.TraceConfig()
            tracing.on_request_redirect.append(_reject_redirect)
            tracing.on_connection_create_end.append(_record_new_connection)
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0),
                headers={"Accept-Encoding": "gzip"},
                auto_decompress=False,
                cookie_jar=aiohttp.DummyCookieJar(),
                trace_configs=[tracing],
            )
        return self._session
