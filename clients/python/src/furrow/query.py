"""One query, which takes answers only from endpoints whose state is current."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, suppress
from typing import Any, Generic, TypeVar

from furrow.codec import U64, Codec
from furrow.errors import UnavailableError
from furrow.genesis import get_max_faulty_count
from furrow.poll import Poll
from furrow.proofs import FINALITY_CODEC, ProofVerifier
from furrow.transport import (
    COMMIT_INTERVAL_COUNT,
    ENDPOINT_ERRORS,
    HistoryUnavailableError,
    StaleAnswerError,
    Transport,
)

T = TypeVar("T")

HEIGHT_CODEC: Codec[int] = Codec(U64)
# After this long, a query mostly waits for endpoints, and no longer delays the start of another.
MAX_CAPACITY_HOLD_S = 2.0
# After this share of `query_timeout_s`, a query that may be unconfirmed asks one endpoint, which needs less bandwidth.
AGREEMENT_TIMEOUT_SHARE = 1 / 3


@asynccontextmanager
async def _hold_capacity(capacity: asyncio.Semaphore) -> AsyncIterator[None]:
    await capacity.acquire()
    with ExitStack() as stack:
        stack.callback(capacity.release)
        stack.callback(asyncio.get_running_loop().call_later(MAX_CAPACITY_HOLD_S, stack.close).cancel)
        yield


class Query(Generic[T]):
    """Without `needs_history`, `history_unavailable` counts as `not_found`.

    With `is_immutable`, a value never changes once it exists, so only `not_found` needs a current endpoint.
    """

    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        path: str,
        parse: Callable[[Any], T | None],
        *,
        needs_history: bool = True,
        needs_recent_commit: bool = True,
        is_immutable: bool = False,
        needs_agreement: bool = True,
    ) -> None:
        self.poll: Poll[Any] = Poll(transport, self._fetch_answer, transport.agreement_count)
        self._needs_agreement = needs_agreement
        self._transport = transport
        self._verifier = verifier
        self._min_height = verifier.highest_height
        self._path = path
        self._parse = parse
        self._needs_history = needs_history
        self._needs_recent_commit = needs_recent_commit
        self._is_immutable = is_immutable
        self._stalled_validators: set[str] = set()
        self._unasked_provers = set(transport.endpoints)
        self._proof_lock = asyncio.Lock()
        self._timeout_counts: Counter[str] = Counter()

    async def find_answer(self, allows_unconfirmed: bool = False, elapsed_s: float = 0) -> T | None:
        """`elapsed_s` is the part of `query_timeout_s` that the caller has already used."""
        timeout_s = self._transport.settings.query_timeout_s
        deadline = asyncio.get_running_loop().time() + AGREEMENT_TIMEOUT_SHARE * timeout_s
        try:
            async with asyncio.timeout(timeout_s - elapsed_s):
                if self._needs_agreement:
                    has_fallback = allows_unconfirmed and self._transport.agreement_count > 1
                    with suppress(TimeoutError):
                        async with asyncio.timeout_at(deadline if has_fallback else None):
                            return await self._find_agreed_answer(allows_unconfirmed)
                return await self._find_single_answer()
        except TimeoutError:
            message = f"no answer to {self._path} within query_timeout_s; the last errors were {self.poll.errors}"
            raise UnavailableError(message) from None

    async def _find_agreed_answer(self, allows_unconfirmed: bool) -> T | None:
        async with _hold_capacity(self._transport.query_capacity):
            answer: T | None = await self.poll.find_agreement(allows_unconfirmed)
        if self._has_only_unconfirmed_halt():
            self.poll.is_confirmed, self.poll.confirmed_fields = False, ()
        return answer

    def _has_only_unconfirmed_halt(self) -> bool:
        """True if all values are from stalled nodes, which are so few that they may merely be cut off."""
        has_few_reports = len(self._stalled_validators) <= get_max_faulty_count(self._transport.genesis)
        return has_few_reports and self.poll.get_values().keys() <= self._stalled_validators

    async def _find_single_answer(self) -> T | None:
        async def fetch_claim(endpoint: str) -> tuple[T | None]:
            return (await self._fetch_answer(endpoint),)

        self.poll = Poll(self._transport, fetch_claim, 1, self.poll)
        async with _hold_capacity(self._transport.single_query_capacity):
            answer: T | None = (await self.poll.find_agreement() or (None,))[0]
        self.poll = Poll(self._transport, self._fetch_answer, 1, self.poll)
        if answer is None:  # It needs f + 1 endpoints.
            async with _hold_capacity(self._transport.query_capacity):
                answer = await self.poll.find_agreement()
        self.poll.is_confirmed = False
        return answer

    async def _fetch_answer(self, endpoint: str) -> T | None:
        body = await self._fetch_body(endpoint)
        if body is None:
            # `not_found` has no height, so the query is repeated after a check of the validator's height.
            _check_height((await self._transport.fetch_status(endpoint)).get("committed_height"), self._min_height)
            body = await self._fetch_body(endpoint)
        if body is not None and self._is_immutable:
            return self._parse(body)
        if self._needs_recent_commit:
            await self._check_progress(endpoint)
        if body is None:
            return None
        _check_height(body.get("height", body.get("committed_height")), self._min_height)
        return self._parse(body)

    async def _fetch_body(self, endpoint: str) -> Any:
        # A validator can take seconds to prepare a large page.
        timeout_s = self._transport.settings.failover_timeout_s * 2 ** self._timeout_counts[endpoint]
        try:
            return await self._transport.fetch_json(endpoint, self._path, timeout_s)
        except TimeoutError:
            self._timeout_counts[endpoint] += 1
            raise
        except HistoryUnavailableError:
            if self._needs_history:
                raise
            return None

    async def _check_progress(self, endpoint: str) -> None:
        """A stalled node's state is current only if the chain has halted at about its height."""
        if not self._transport.is_stalled(endpoint):
            self._stalled_validators.discard(endpoint)
            return
        if not self._transport.is_follower(endpoint):
            self._stalled_validators.add(endpoint)
        if not self._is_halt_reported(endpoint):
            raise StaleAnswerError("the node has no recent commit, and too few validators confirm a halt of the chain")
        # The certificates of the last blocks before a halt may have reached only some validators.
        max_height = self._transport.get_claimed_height(endpoint) + COMMIT_INTERVAL_COUNT
        async with self._proof_lock:
            provers = {
                entry for entry in self._unasked_provers if self._transport.get_claimed_height(entry) > max_height
            }
            if self._verifier.highest_height <= max_height:
                self._unasked_provers -= provers
                await asyncio.gather(*map(self._prove_head, provers))
        if self._verifier.highest_height > max_height:
            raise StaleAnswerError(f"the node is stalled below the verified height {self._verifier.highest_height}")

    def _is_halt_reported(self, endpoint: str) -> bool:
        stalled_count, max_faulty_count = len(self._stalled_validators), get_max_faulty_count(self._transport.genesis)
        # Faulty validators can claim to be stalled, so the others get the first chance to agree.
        if not self.poll.has_all_outcomes():
            return stalled_count > (1 if self.poll.has_only_overdue_requests() else 2) * max_faulty_count
        # A validator without a quorum answers only if the validators that it has no link to are no quorum either.
        lacks_quorum = self._transport.get_refusal_code(endpoint) == "no_quorum"
        is_reported_by_node = endpoint in self._stalled_validators and lacks_quorum
        return is_reported_by_node or stalled_count > max_faulty_count

    async def _prove_head(self, endpoint: str) -> None:
        with suppress(*ENDPOINT_ERRORS):
            body = await self._transport.fetch_json(endpoint, "/v1/finality")
            self._verifier.verify_finality(FINALITY_CODEC.parse_json(body))


def _check_height(json_height: object, min_height: int) -> None:
    if HEIGHT_CODEC.parse_json(json_height) < min_height:
        raise StaleAnswerError(f"the validator is at height {json_height}, below the verified height {min_height}")
