"""Asks endpoints the same question until enough of them agree."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from furrow.errors import ProtocolError, UnavailableError
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError, Transport

# A connection, the check of the chain id, the query, and its repetition for `not_found`.
QUERY_ROUND_TRIP_COUNT = 4

T = TypeVar("T")


class StaleAnswerError(ProtocolError):
    """The endpoint has not yet committed a block that the client has verified. It may be only milliseconds behind."""


class Poll(Generic[T]):
    """A value needs `agreement_count` endpoints, and None needs the transport's `agreement_count`.

    It asks one endpoint first, and then concurrently as many as the missing answers plus the endpoints that have failed
    or are overdue. So the number of round trips grows only with the logarithm of the number of failed endpoints.
    """

    def __init__(
        self, transport: Transport, fetch_answer: Callable[[str], Awaitable[T | None]], agreement_count: int
    ) -> None:
        self.errors: dict[str, Exception] = {}
        self._transport = transport
        self._fetch_answer = fetch_answer
        self._agreement_count = min(agreement_count, len(transport.endpoints))
        self._answers: dict[str, T | None] = {}

    async def find_agreement(self) -> T | None:
        """Retries until it is cancelled, unless a retry cannot help."""
        while True:
            await self._ask_endpoints(deque(self._transport.ranking.endpoints))
            for answer in self._answers.values():
                if self._count_missing_answers(answer) <= 0:
                    return answer
            history_errors = [error for error in self.errors.values() if isinstance(error, HistoryUnavailableError)]
            if len(history_errors) >= self._transport.agreement_count:
                raise UnavailableError(f"no reachable validator retains the history: {history_errors[0]}")
            await asyncio.sleep(RETRY_DELAY_S)

    def _count_missing_answers(self, answer: T | None) -> int:
        required_count = self._transport.agreement_count if answer is None else self._agreement_count
        return required_count - list(self._answers.values()).count(answer)

    async def _ask_endpoints(self, endpoints: deque[str]) -> None:
        """Returns when an answer is agreed, or each of `endpoints` has answered or failed."""
        tasks: dict[asyncio.Task[None], str] = {}
        overdue_endpoints: set[str] = set()
        timeout_s = self._transport.get_response_timeout_s(endpoints[0], QUERY_ROUND_TRIP_COUNT)
        try:
            while endpoints or tasks:
                missing_count = min(map(self._count_missing_answers, self._answers.values()), default=1)
                if missing_count <= 0:
                    for endpoint in overdue_endpoints:
                        self._transport.ranking.demote_endpoint(endpoint)
                    return
                while endpoints and len(tasks) < missing_count + len(self.errors) + 2 * len(overdue_endpoints):
                    endpoint = endpoints.popleft()
                    tasks[asyncio.create_task(self._ask_endpoint(endpoint))] = endpoint
                finished_tasks, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if not finished_tasks:
                    overdue_endpoints.update(tasks.values())
                    timeout_s *= 2
                for task in finished_tasks:
                    overdue_endpoints.discard(tasks.pop(task))
                    task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _ask_endpoint(self, endpoint: str) -> None:
        try:
            self._answers[endpoint] = await self._fetch_answer(endpoint)
        except (StaleAnswerError, HistoryUnavailableError) as error:
            self.errors[endpoint] = error
        except ENDPOINT_ERRORS as error:
            self.errors[endpoint] = error
            self._transport.record_failure(endpoint, error)
            self._transport.check_configuration()
