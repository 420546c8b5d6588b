"""Asks endpoints the same question until enough of them agree."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

import aiohttp

from furrow.errors import ProtocolError, UnavailableError
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError, Transport

# A connection, the check of the chain id, the query, and its repetition for `not_found`.
QUERY_ROUND_TRIP_COUNT = 4
# The delay between rounds doubles from this to RETRY_DELAY_S.
INITIAL_RETRY_DELAY_S = 0.01
# State counts as changing too fast for an agreement after the round that reaches this many questions.
MIN_QUESTION_COUNT = 12

T = TypeVar("T")


class StaleAnswerError(ProtocolError):
    """The endpoint's state may be older than the chain's, possibly by only milliseconds."""


class Poll(Generic[T]):
    """A value needs `agreement_count` answers with an equal `get_key`, and None the transport's `agreement_count`.

    It concurrently asks as many endpoints as the missing answers plus the endpoints that have failed or are overdue. So
    the number of round trips grows only with the logarithm of the number of failed endpoints.
    """

    def __init__(
        self,
        transport: Transport,
        fetch_answer: Callable[[str], Awaitable[T | None]],
        agreement_count: int,
        get_key: Callable[[T], Hashable] = repr,
    ) -> None:
        self.errors: dict[str, Exception] = {}
        self._round_count = 0
        self.is_confirmed = False
        self._transport = transport
        self._fetch_answer = fetch_answer
        self._agreement_count = min(agreement_count, len(transport.endpoints))
        self._get_key = get_key if self._agreement_count > 1 else id
        self._answers: dict[str, T | None] = {}
        self._keys: dict[str, Hashable] = {}
        self._tasks: dict[asyncio.Task[None], str] = {}
        self._overdue_endpoints: set[str] = set()
        self._start_time = time.monotonic()

    async def find_agreement(self, allows_unconfirmed: bool = False) -> T | None:
        """Retries until it is cancelled, unless a retry cannot help.

        With `allows_unconfirmed`, it returns the best endpoint's value if the others differ or fail.
        """
        delay_s = INITIAL_RETRY_DELAY_S
        try:
            while True:
                await self._ask_endpoints()
                if answers := self._list_agreed_answers():
                    for endpoint in self._overdue_endpoints:
                        self._transport.ranking.demote_endpoint(endpoint)
                    self.is_confirmed = True
                    # Heights are not compared. A cursor from a false low height loses no event.
                    return min(answers, key=lambda answer: getattr(answer, "height", 0))
                self._round_count += 1
                values = [self._answers.get(endpoint) for endpoint in self._transport.ranking.endpoints]
                values = [value for value in values if value is not None]
                if values and allows_unconfirmed and self._is_agreement_unlikely():
                    return values[0]
                self._check_remaining_endpoints()
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, RETRY_DELAY_S)
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def has_all_outcomes(self) -> bool:
        """True once each endpoint has answered or failed."""
        return len(self._answers.keys() | self.errors.keys()) == len(self._transport.endpoints)

    def _count_missing_answers(self) -> dict[Hashable, int]:
        return {
            key: (self._transport.agreement_count if key is None else self._agreement_count) - count
            for key, count in Counter(self._keys.values()).items()
        }

    def _list_agreed_answers(self) -> list[T | None]:
        for key, missing_count in self._count_missing_answers().items():
            if missing_count <= 0:
                return [answer for endpoint, answer in self._answers.items() if self._keys[endpoint] == key]
        return []

    def _list_history_errors(self) -> list[Exception]:
        return [error for error in self.errors.values() if isinstance(error, HistoryUnavailableError)]

    def _list_remaining_endpoints(self) -> list[str]:
        """Returns those without an answer that are not known to be unreachable or to lack the history."""
        return [
            endpoint
            for endpoint in self._transport.endpoints
            if endpoint not in self._answers
            and not isinstance(self.errors.get(endpoint), HistoryUnavailableError | aiohttp.ClientConnectorError)
        ]

    def _is_agreement_unlikely(self) -> bool:
        answer_count, required_count = len(self._answers), self._agreement_count
        if len(self._list_history_errors()) >= required_count:
            return True
        if time.monotonic() > self._start_time + self._transport.settings.failover_timeout_s:
            return answer_count >= required_count or self.has_all_outcomes()
        has_enough_answers = answer_count >= 2 * required_count - 1 or not self._list_remaining_endpoints()
        return has_enough_answers and self._round_count * len(self._transport.endpoints) >= MIN_QUESTION_COUNT

    def _check_remaining_endpoints(self) -> None:
        endpoints, history_errors = self._list_remaining_endpoints(), self._list_history_errors()
        if not endpoints and len(history_errors) >= self._transport.agreement_count:
            raise UnavailableError(f"no reachable validator retains the history: {history_errors[0]}")
        if len(endpoints) + len(self._answers) < self._transport.agreement_count:
            self._transport.size_scale.accept_excess(endpoints)

    async def _ask_endpoints(self) -> None:
        """Returns when an answer is agreed, or each endpoint has answered, has failed or is overdue."""
        tasks, overdue_endpoints = self._tasks, self._overdue_endpoints
        self._remove_finished_tasks()
        endpoints = deque(
            endpoint for endpoint in self._transport.ranking.endpoints if endpoint not in overdue_endpoints
        )
        timeout_s = self._transport.get_response_timeout_s(self._transport.ranking.endpoints[0], QUERY_ROUND_TRIP_COUNT)
        while endpoints or len(tasks) > len(overdue_endpoints):
            missing_counts = self._count_missing_answers().values()
            missing_count = min(missing_counts, default=self._agreement_count)
            if missing_count <= 0:
                return
            # Changing state is most likely to be equal on endpoints that are asked at the same time.
            extra_count = len(self.errors) + 2 * len(overdue_endpoints) + 2 * max(0, len(missing_counts) - 1)
            while endpoints and len(tasks) < missing_count + extra_count:
                endpoint = endpoints.popleft()
                tasks[asyncio.create_task(self._ask_endpoint(endpoint))] = endpoint
            finished_tasks, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if not finished_tasks:
                # Further downloads would slow down one that is in progress.
                is_late = timeout_s > self._transport.settings.failover_timeout_s / 2
                receiving_counts = self._transport.receiving_counts
                overdue_endpoints.update(entry for entry in tasks.values() if is_late or not receiving_counts[entry])
                timeout_s *= 2
            self._remove_finished_tasks()

    def _remove_finished_tasks(self) -> None:
        for task in [task for task in self._tasks if task.done()]:
            self._overdue_endpoints.discard(self._tasks.pop(task))
            task.result()

    async def _ask_endpoint(self, endpoint: str) -> None:
        try:
            answer = self._answers[endpoint] = await self._fetch_answer(endpoint)
            self._keys[endpoint] = None if answer is None else self._get_key(answer)
            self.errors.pop(endpoint, None)
        except (StaleAnswerError, HistoryUnavailableError) as error:
            self.errors[endpoint] = error
        except ENDPOINT_ERRORS as error:
            self.errors[endpoint] = error
            self._transport.record_failure(endpoint, error)
            self._transport.check_configuration()
