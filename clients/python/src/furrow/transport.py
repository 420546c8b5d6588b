"""HTTP requests and WebSocket handshakes. No response can redirect them, and each has a size limit."""

import asyncio
import json
import logging
import time
from http import HTTPStatus
from typing import Any

import aiohttp

from furrow.endpoints import EndpointRanking
from furrow.errors import ClientClosedError, ConfigurationError, ProtocolError
from furrow.genesis import Genesis, get_max_faulty_count
from furrow.settings import Settings

SUBPROTOCOL = "furrow.binary.v1"
# Of a WebSocket message or a page of history. It is the most that a validator queues for one connection.
MAX_MESSAGE_BYTES = 32 << 20
MAX_STATE_RESPONSE_BYTES = 4 << 20
# A parsed JSON value takes up to 25 times its text, so the values are limited as well as the bytes.
MIN_BYTES_PER_JSON_VALUE = 16
# The delay after every endpoint has failed once.
RETRY_DELAY_S = 0.25
# The assumed upper bound of a round trip until one is measured.
DEFAULT_ROUND_TRIP_S = 0.25
MIN_RESPONSE_TIMEOUT_S = 0.15
# The failures of one endpoint. OSError includes TimeoutError.
ENDPOINT_ERRORS = (aiohttp.ClientError, OSError, ProtocolError)

logger = logging.getLogger("furrow")


class NotAnApiError(ProtocolError):
    """The endpoint answers, but not with the client API."""


class WrongChainError(ProtocolError):
    """The endpoint reports another chain id than the genesis."""


class HistoryUnavailableError(ProtocolError):
    """The endpoint lacks the blocks that the answer needs."""


async def _reject_redirect(_session: object, _context: object, parameters: aiohttp.TraceRequestRedirectParams) -> None:
    parameters.response.close()
    raise NotAnApiError(f"it redirects to {parameters.response.headers.get('Location')!r:.200}")


async def _read_body(response: aiohttp.ClientResponse, max_bytes: int) -> bytearray:
    body = bytearray()
    async for chunk in response.content.iter_any():
        body += chunk
        if max(len(body), response.content_length or 0) > max_bytes:
            raise ProtocolError(f"the response to {response.url.path} exceeds {max_bytes} bytes")
    if sum(map(body.count, b",[{")) > max_bytes // MIN_BYTES_PER_JSON_VALUE:
        raise ProtocolError(f"the response to {response.url.path} has too many JSON values")
    return body


class Transport:
    """Connects to `endpoints`. It belongs to the event loop of its first use."""

    def __init__(self, endpoints: list[str], settings: Settings, genesis: Genesis) -> None:
        self.endpoints = endpoints
        self.ranking = EndpointRanking(endpoints)
        self.settings = settings
        self.genesis = genesis
        max_faulty_count = settings.max_faulty_endpoints
        # This many endpoints include a correct one, so an unprovable statement needs this many.
        self.confirmation_count = 1 + (get_max_faulty_count(genesis) if max_faulty_count is None else max_faulty_count)
        # For a statement that makes nothing final, all endpoints suffice if there are fewer.
        self.agreement_count = min(self.confirmation_count, len(endpoints))
        self.is_closed = False
        self._session: aiohttp.ClientSession | None = None
        self._checked_endpoints: set[str] = set()
        self._configuration_errors: dict[str, Exception] = {}

    def get_response_timeout_s(self, endpoint: str, round_trip_count: int) -> float:
        """Returns the time after which an exchange of `round_trip_count` round trips is overdue."""
        timeout_s = round_trip_count * self.ranking.get_round_trip_bound_s(endpoint, DEFAULT_ROUND_TRIP_S)
        return min(MIN_RESPONSE_TIMEOUT_S + timeout_s, self.settings.failover_timeout_s)

    def record_failure(self, endpoint: str, error: Exception) -> None:
        log = logger.warning if isinstance(error, ProtocolError) else logger.info
        log("%s failed: %r", endpoint, error)
        self.ranking.demote_endpoint(endpoint)
        self._checked_endpoints.discard(endpoint)
        self._configuration_errors.pop(endpoint, None)
        if isinstance(error, NotAnApiError | WrongChainError | aiohttp.ClientSSLError):
            self._configuration_errors[endpoint] = error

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
        status: dict[str, Any] | None = await self._fetch_object(endpoint, "/v1/status", MAX_STATE_RESPONSE_BYTES)
        if status is None or "chain_id" not in status:
            raise NotAnApiError("it has no /v1/status; expected the URL of a node's client API")
        if status["chain_id"] != (chain_id := self.genesis.chain_id.hex()):
            raise WrongChainError(f"it reports chain_id {status['chain_id']!s:.64}, but the genesis has {chain_id}")
        self.ranking.record_round_trip(endpoint, time.monotonic() - start_time)
        self._checked_endpoints.add(endpoint)
        self._configuration_errors.pop(endpoint, None)
        return status

    async def fetch_json(self, endpoint: str, path: str, max_bytes: int = MAX_STATE_RESPONSE_BYTES) -> Any:
        """Returns None for `not_found`, and raises one of ENDPOINT_ERRORS for any other failure."""
        if endpoint not in self._checked_endpoints:
            await self.fetch_status(endpoint)
        return await self._fetch_object(endpoint, path, max_bytes)

    async def open_socket(self, endpoint: str) -> aiohttp.ClientWebSocketResponse:
        """The caller answers pings."""
        async with asyncio.timeout(self.settings.failover_timeout_s):
            if endpoint not in self._checked_endpoints:
                await self.fetch_status(endpoint)
            try:
                return await self._get_session().ws_connect(
                    endpoint + "/v1/ws", protocols=[SUBPROTOCOL], max_msg_size=MAX_MESSAGE_BYTES, autoping=False
                )
            except aiohttp.WSServerHandshakeError as error:
                if error.status >= HTTPStatus.TOO_MANY_REQUESTS:
                    raise
                raise NotAnApiError(f"it answers the WebSocket handshake with HTTP status {error.status}") from None

    async def close(self) -> None:
        self.is_closed = True
        if self._session is not None:
            await self._session.close()

    async def _fetch_object(self, endpoint: str, path: str, max_bytes: int) -> Any:
        async with (
            asyncio.timeout(self.settings.failover_timeout_s),
            self._get_session().get(endpoint + path) as response,
        ):
            body = await _read_body(response, max_bytes)
        if response.status == HTTPStatus.NOT_FOUND:
            return None
        if response.status != HTTPStatus.OK:
            error_type = HistoryUnavailableError if response.status == HTTPStatus.GONE else ConnectionError
            raise error_type(f"HTTP status {response.status} for {path}: {body[:200].decode(errors='replace')}")
        try:
            value = json.loads(body)
        except (ValueError, RecursionError):
            value = None
        if not isinstance(value, dict):
            raise NotAnApiError(f"the response to {path} is not a JSON object: {bytes(body[:40])!r}")
        return value

    def _get_session(self) -> aiohttp.ClientSession:
        if self.is_closed:
            raise ClientClosedError
        if self._session is None:
            # ws_connect has no allow_redirects parameter, but this signal precedes every redirect.
            tracing = aiohttp.TraceConfig()
            tracing.on_request_redirect.append(_reject_redirect)
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0),
                headers={"Accept-Encoding": "identity"},
                auto_decompress=False,
                cookie_jar=aiohttp.DummyCookieJar(),
                trace_configs=[tracing],
            )
        return self._session
