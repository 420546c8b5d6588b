"""Runs queries with failover, and fetches proofs of the current state."""

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, suppress
from typing import Any, TypeVar
from urllib.parse import urlencode

from furrow import proof_records as records
from furrow.codec import Codec
from furrow.errors import ProofError, ProtocolError, UnavailableError
from furrow.frames import StateFrame
from furrow.poll import Answer, AnswerFetcher, Poll
from furrow.proof_records import FINALITY_CODEC, StateQuery
from furrow.proofs import ProofVerifier
from furrow.proven_state import ProvenState
from furrow.query_results import STATUS_CODEC, ValidatorStatus
from furrow.state_assembler import StateAssembler
from furrow.state_tables import BookHeader
from furrow.transport import StaleAnswerError, Transport, get_max_commit_age_ms

# Further queries wait, because a backlog in this process would make every endpoint seem to time out.
MAX_CONCURRENT_REQUESTS = 256
# Of one proof. With a round trip for each part, a large account's would be too old when it is complete.
MAX_CONCURRENT_PARTS = 16
# Concurrent parts share the link, and a node drops a proof after 10 s without a request for it.
MAX_CONCURRENT_PARTS_DURATION_S = 5.0
# After this long, a query mostly waits for endpoints, and no longer delays the start of another.
MAX_CAPACITY_HOLD_S = 2.0
# Besides a block interval, a node needs this long for the next copy of a book, or to poll its peers for their height.
NODE_WAIT_S = 0.3
# The node first asks a quorum whether it lacks a commit, unless the chain has halted.
_LATEST_PARAMETERS = {"latest": "true", "allow_stalled": "true"}
_LATEST_FINALITY_PATH = f"/v1/finality?{urlencode(_LATEST_PARAMETERS)}"
_STATE_FRAME_CODEC: Codec[StateFrame] = Codec(StateFrame)

T = TypeVar("T")


class NotFoundError(ProtocolError):
    """The endpoint has no proof for the query."""


def _get_proof_path(query: StateQuery) -> str:
    match query:
        case records.AccountQuery(key, include_orders):
            return f"/v1/proofs/accounts/{key.hex()}?include_orders={str(include_orders).lower()}&"
        case records.OrderQuery(order_id):
            return f"/v1/proofs/orders/{order_id}?"
        case records.ClientOrderQuery(key, client_order_id):
            return f"/v1/proofs/accounts/{key.hex()}/orders/{client_order_id}?"
        case records.MarketQuery(market):
            return "/v1/proofs/markets?" if market is None else f"/v1/proofs/markets/{market}?"
        case records.BookQuery(market):
            return f"/v1/proofs/markets/{market}/book?"
    return "/v1/proofs/totals?"


@asynccontextmanager
async def _hold_capacity(capacity: asyncio.Semaphore) -> AsyncIterator[None]:
    await capacity.acquire()
    with ExitStack() as stack:
        stack.callback(capacity.release)
        stack.callback(asyncio.get_running_loop().call_later(MAX_CAPACITY_HOLD_S, stack.close).cancel)
        yield


class QueryRunner:
    """Accepts no state from below the highest verified height, so a query reflects every earlier result."""

    def __init__(self, transport: Transport, verifier: ProofVerifier) -> None:
        self.transport = transport
        self.verifier = verifier
        self.node_wait_s = NODE_WAIT_S + transport.genesis.block_interval_ms / 1000
        self._max_age_s = transport.settings.max_state_age_s or get_max_commit_age_ms(transport.genesis) / 1000
        self._capacity = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._claim_capacity = asyncio.Semaphore(max(1, MAX_CONCURRENT_REQUESTS // transport.agreement_count))
        self._head_lock = asyncio.Lock()

    async def poll_endpoints(
        self, subject: object, fetch_answer: AnswerFetcher[T], node_wait_s: float = 0, expects_claim: bool = False
    ) -> list[Answer[T]]:
        """Returns the result of `Poll.find_answers`. `subject` names the query in an error."""
        self.transport.check_event_loop()
        poll = Poll(self.transport, fetch_answer, node_wait_s)
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(self.transport.settings.query_timeout_s),
                _hold_capacity(self._claim_capacity if expects_claim else self._capacity),
            ):
                return await poll.find_answers()
        raise UnavailableError(f"no answer to {subject} within query_timeout_s; {poll.describe_failures()}")

    async def fetch_value(self, path: str, parse: Callable[[Any], T], node_wait_s: float = 0) -> T:
        """Takes one endpoint's answer. Either `parse` verifies it, or the caller labels it as unverified."""

        async def fetch_answer(endpoint: str, timeout_s: float) -> Answer[T]:
            if (body := await self.transport.fetch_json(endpoint, path, timeout_s)) is None:
                raise StaleAnswerError(f"{path} is not_found")
            return Answer(parse(body))

        return (await self.poll_endpoints(path, fetch_answer, node_wait_s))[0].value

    async def fetch_status(self) -> ValidatorStatus:
        min_height = self.verifier.highest_height

        async def fetch_answer(endpoint: str, _timeout_s: float) -> Answer[ValidatorStatus]:
            status = STATUS_CODEC.parse_json(await self.transport.fetch_status(endpoint))
            if status.committed_height < min_height:
                raise StaleAnswerError(f"the node is at height {status.committed_height}, below {min_height}")
            return Answer(status)

        return (await self.poll_endpoints("/v1/status", fetch_answer))[0].value

    async def fetch_state(self, query: StateQuery, evaluate: Callable[[ProvenState], T], is_latest: bool = False) -> T:
        """Returns what `evaluate` reads from the current state.

        None stands for an absent record. Another client may have just created that, so it needs the latest state.
        """
        min_height = self.verifier.highest_height
        is_latest = is_latest or min_height == 0

        async def fetch_answer(endpoint: str, timeout_s: float) -> Answer[T]:
            answer = await self.fetch_current_state(endpoint, timeout_s, query, min_height, is_latest)
            return answer.replace_value(evaluate(answer.value))

        node_wait_s = self.node_wait_s if is_latest or isinstance(query, records.BookQuery) else 0
        answers = await self.poll_endpoints(_get_proof_path(query)[:-1], fetch_answer, node_wait_s)
        value = max(answers, key=lambda answer: answer.height).value
        return value if value is not None or is_latest else await self.fetch_state(query, evaluate, is_latest=True)

    async def fetch_current_height(self) -> int:
        """Returns the highest verified height, which a query first raises unless it is recent."""
        async with self._head_lock:
            if not self._is_recent(self.verifier.highest_time_ms, time.time()):
                await self.fetch_state(records.TotalsQuery(), lambda state: state.height)
        return self.verifier.highest_height

    async def fetch_current_state(
        self, endpoint: str, timeout_s: float, query: StateQuery, min_height: int, is_latest: bool = False
    ) -> Answer[ProvenState]:
        """An old state is current only if the chain has halted or the local clock is wrong, which has no proof.

        With `is_latest`, a correct endpoint's state reflects all that has committed anywhere before this call.
        """
        state, is_recent = await self._fetch_proof(endpoint, timeout_s, query, min_height, is_latest or min_height == 0)
        if is_recent:
            return Answer(state)
        height = self._verify_height(await self.transport.fetch_json(endpoint, _LATEST_FINALITY_PATH, timeout_s))
        if height > state.height:
            state, is_recent = await self._fetch_proof(endpoint, timeout_s, query, height, is_latest=False)
        if is_recent:
            return Answer(state)
        state.is_verified = False
        claim = (
            f"a state newer or older than max_state_age_s ({self._max_age_s}) allows by the local clock is the latest"
        )
        return Answer(state, state.height, claim, is_refutable=True, is_temporary=True)

    def _verify_height(self, body: Any) -> int:
        return self.verifier.verify_finality(FINALITY_CODEC.parse_json(body)).height

    def _is_recent(self, time_ms: int, local_time: float) -> bool:
        """A block from the future shows a clock by which an old one would seem current."""
        max_lead_s = max(self._max_age_s, self.transport.genesis.max_clock_skew_ms / 1000)
        return time_ms / 1000 - time.time() <= max_lead_s and local_time - time_ms / 1000 <= self._max_age_s

    async def _fetch_proof(
        self, endpoint: str, timeout_s: float, query: StateQuery, min_height: int, is_latest: bool
    ) -> tuple[ProvenState, bool]:
        """Also returns whether the queried content is recent, now that it is complete."""
        start_time = time.time()
        try:
            state = await self._fetch_parts(endpoint, timeout_s, query, min_height, is_latest)
        except ProofError:
            await self.transport.fetch_status(endpoint)  # It names the cause if the endpoint serves another chain.
            raise
        content: BookHeader | ProvenState
        content = state.read_book_header(query.market) if isinstance(query, records.BookQuery) else state
        if content.height < min_height:
            raise ProofError(f"the proof is of height {content.height}, below min_height {min_height}")
        if self._is_recent(content.time_ms, time.time()):
            return state, True
        if (
            not isinstance(query, records.AccountQuery)
            or not query.include_orders
            or not self._is_recent(content.time_ms, start_time)
        ):
            return state, False
        # Many orders take long to download. They are still current if the account has had no event since.
        account_query = records.AccountQuery(query.key, False)
        later_state, is_recent = await self._fetch_proof(endpoint, timeout_s, account_query, state.height, False)
        return state, is_recent and state.advance_orders(query.key, later_state)

    async def _fetch_parts(
        self, endpoint: str, timeout_s: float, query: StateQuery, min_height: int, is_latest: bool
    ) -> ProvenState:
        async def fetch_part(**parameters: object) -> StateFrame:
            path = _get_proof_path(query) + urlencode(parameters)
            if (body := await self.transport.fetch_proof(endpoint, path, timeout_s)) is None:
                raise NotFoundError(f"{path} is not_found; upgrade the node if its release is older than this client's")
            return _STATE_FRAME_CODEC.parse_json(body)

        start_time = time.monotonic()
        frame = await fetch_part(**(_LATEST_PARAMETERS if is_latest else {}), min_height=min_height)
        duration_s = time.monotonic() - start_time
        concurrency = max(1, int(min(MAX_CONCURRENT_PARTS, MAX_CONCURRENT_PARTS_DURATION_S / max(duration_s, 0.001))))
        if not is_latest and not isinstance(query, records.BookQuery):
            self.transport.ranking.record_round_trip(endpoint, duration_s)
        if not self.verifier.is_enabled:  # Only the certificate shows which epoch's parameters value the state.
            await self.transport.epoch_downloader.prepare_certificates(endpoint, [frame.finality.certificate])
        assembler = StateAssembler(self.verifier)
        downloads: deque[asyncio.Task[StateFrame]] = deque()
        try:
            with self.transport.track_download(endpoint):
                while (state := assembler.add_part(frame)) is None:
                    end_index = min(assembler.part_count + concurrency, frame.proof.part_count)
                    downloads.extend(
                        asyncio.create_task(fetch_part(known_height=assembler.height, part_index=index))
                        for index in range(assembler.part_count + len(downloads), end_index)
                    )
                    frame = await downloads.popleft()
                    if frame.proof.part_index == 0:
                        raise StaleAnswerError(f"the node no longer has the state of height {assembler.height}")
            return state
        finally:
            for download in downloads:
                download.cancel()
            await asyncio.gather(*downloads, return_exceptions=True)
