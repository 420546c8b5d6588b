"""Asks one endpoint after another until one proves its answer, or f + 1 make the same claim."""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass
from typing import Generic, TypeVar

import aiohttp

from furrow.errors import UnavailableError
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError, StaleAnswerError, Transport

# A connection with TLS, and two requests.
QUERY_ROUND_TRIP_COUNT = 4
# The delay between rounds doubles from this to RETRY_DELAY_S.
INITIAL_RETRY_DELAY_S = 0.01
# A claim stays unconfirmed if the endpoints differ or fail in this many rounds.
MAX_CONFIRMATION_ROUND_COUNT = 4
# A slower answer does not fill the link, so copies would not slow it down.
MIN_DOWNLOAD_BYTES_PER_S = 16_000

T = TypeVar("T")
U = TypeVar("U")


@dataclass(slots=True)
class Answer(Generic[T]):
    """`claim` is the part of `value` that has no proof, or None.

    A refutable claim is one of absence, which another endpoint's proof could refute. It never counts unconfirmed.
    """

    value: T
    height: int = 0
    claim: Hashable = None
    is_refutable: bool = False
    is_temporary: bool = False  # The same endpoint may have a proof later.

    def replace_value(self, value: U) -> "Answer[U]":
        return Answer(value, self.height, self.claim, self.is_refutable, self.is_temporary)


# Takes an endpoint and the timeout in seconds for the next bytes of a response.
AnswerFetcher = Callable[[str, float], Awaitable[Answer[T]]]


class Poll(Generic[T]):
    """The concurrency grows with the failed and overdue endpoints, so the round trips grow only with their logarithm.

    `node_wait_s` is the time for which a correct node may hold a request.
    """

    def __init__(self, transport: Transport, fetch_answer: AnswerFetcher[T], node_wait_s: float = 0) -> None:
        self._transport = transport
        self._fetch_answer = fetch_answer
        self._node_wait_s = node_wait_s
        self._proven_answer: Answer[T] | None = None
        self._claims: dict[str, Answer[T]] = {}
        self._errors: dict[str, Exception] = {}
        self._timeout_counts: Counter[str] = Counter()
        self._tasks: dict[asyncio.Task[None], str] = {}
        self._overdue_endpoints: set[str] = set()
        self._attempt_starts: dict[str, tuple[float, int]] = {}  # The time, and `received_bytes` at that time.

    async def find_answers(self) -> list[Answer[T]]:
        """Returns a proven answer, or answers with equal claims. Retries until it is cancelled, if a retry can help."""
        deadline, round_count = time.monotonic() + self._transport.settings.failover_timeout_s, 0
        delay_s = INITIAL_RETRY_DELAY_S
        try:
            while True:
                await self._ask_endpoints()
                if self._proven_answer is not None:
                    for endpoint in self._overdue_endpoints.union(self._claims):
                        self._transport.ranking.demote_endpoint(endpoint)
                    return [self._proven_answer]
                round_count += 1
                answers = self._list_agreeing_answers()
                if len(answers) >= self._transport.confirmation_count:
                    return answers
                is_waiting = round_count < MAX_CONFIRMATION_ROUND_COUNT or (self._tasks and time.monotonic() < deadline)
                is_unanimous = len(answers) == len(self._transport.endpoints)
                if answers and not answers[0].is_refutable and (is_unanimous or not is_waiting):
                    return answers
                if is_unanimous and not answers[0].is_temporary:
                    raise UnavailableError(self.describe_failures())
                self._check_history_errors()
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, RETRY_DELAY_S)
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def describe_failures(self) -> str:
        causes = [f"the last errors were {self._errors}"] if self._errors else []
        if answers := self._list_agreeing_answers():
            causes.append(
                f"the claim that {answers[0].claim} has no proof and needs {self._transport.confirmation_count} "
                f"endpoints, but has {len(answers)}; list more endpoints, or lower max_faulty_endpoints"
            )
        return "; ".join(causes) or "no response is complete"

    def _list_agreeing_answers(self) -> list[Answer[T]]:
        groups: defaultdict[Hashable, list[Answer[T]]] = defaultdict(list)
        for answer in self._claims.values():
            groups[answer.claim].append(answer)
        return max(groups.values(), key=lambda group: (not group[0].is_refutable, len(group)), default=[])

    def _count_missing_answers(self) -> int:
        if self._proven_answer is not None:
            return 0
        if not (answers := self._list_agreeing_answers()):
            return 1
        if answers[0].is_refutable:
            return len(self._transport.endpoints)
        return self._transport.confirmation_count - len(answers)

    def _check_history_errors(self) -> None:
        errors = [error for error in self._errors.values() if isinstance(error, HistoryUnavailableError)]
        unreachable_count = sum(isinstance(error, aiohttp.ClientConnectorError) for error in self._errors.values())
        is_exhausted = len(errors) + unreachable_count == len(self._transport.endpoints)
        if is_exhausted and len(errors) >= self._transport.agreement_count:
            raise UnavailableError(f"no reachable validator retains the history: {errors[0]}")

    async def _ask_endpoints(self) -> None:
        """Returns when no answer is missing, or each endpoint has answered, has failed or is overdue."""
        tasks, overdue_endpoints, ranking = self._tasks, self._overdue_endpoints, self._transport.ranking
        self._remove_finished_tasks()
        endpoints = deque(endpoint for endpoint in ranking.endpoints if endpoint not in overdue_endpoints)
        timeout_s = self._transport.get_response_timeout_s(ranking.endpoints[0], QUERY_ROUND_TRIP_COUNT)
        max_timeout_s = self._transport.settings.failover_timeout_s / 2
        while (missing_count := self._count_missing_answers()) > 0:
            while endpoints and len(tasks) < missing_count + len(self._errors) + 2 * len(overdue_endpoints):
                endpoint = endpoints.popleft()
                tasks[asyncio.create_task(self._ask_endpoint(endpoint))] = endpoint
                self._attempt_starts[endpoint] = time.monotonic(), self._transport.received_bytes[endpoint]
            if len(tasks) == len(overdue_endpoints):
                return
            wait_s = self._node_wait_s + timeout_s
            if not (await asyncio.wait(tasks, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                # Further downloads would slow down one that is in progress, unless that is too slow to fill the link.
                is_late, asked_endpoints = timeout_s > max_timeout_s, tasks.values()
                downloading_endpoints = {entry for entry in asked_endpoints if self._transport.download_counts[entry]}
                slow_endpoints = set(filter(self._is_below_min_rate, downloading_endpoints))
                fast_endpoints = set() if is_late else downloading_endpoints - slow_endpoints
                overdue_endpoints.update(entry for entry in asked_endpoints if entry not in fast_endpoints)
                if not is_late and len(slow_endpoints) < len(tasks):
                    timeout_s *= 2
            self._remove_finished_tasks()

    def _is_below_min_rate(self, endpoint: str) -> bool:
        start_time, start_bytes = self._attempt_starts[endpoint]
        byte_count = self._transport.received_bytes[endpoint] - start_bytes
        return byte_count < MIN_DOWNLOAD_BYTES_PER_S * (time.monotonic() - start_time)

    def _remove_finished_tasks(self) -> None:
        for task in [task for task in self._tasks if task.done()]:
            self._overdue_endpoints.discard(self._tasks.pop(task))
            task.result()

    async def _ask_endpoint(self, endpoint: str) -> None:
        # A validator can take seconds to prepare a large page.
        timeout_s = self._transport.settings.failover_timeout_s * 2 ** self._timeout_counts[endpoint]
        try:
            answer = await self._fetch_answer(endpoint, self._node_wait_s + timeout_s)
        except (StaleAnswerError, HistoryUnavailableError) as error:
            self._errors[endpoint] = error
        except ENDPOINT_ERRORS as error:
            self._errors[endpoint] = error
            self._timeout_counts[endpoint] += isinstance(error, TimeoutError)
            self._transport.record_failure(endpoint, error)
            self._transport.check_configuration()
            self._transport.epoch_downloader.check_endpoint_count()
        else:
            self._errors.pop(endpoint, None)
            self._claims.pop(endpoint, None)
            if answer.claim is None:
                self._proven_answer = answer
            else:
                self._claims[endpoint] = answer
