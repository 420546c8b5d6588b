"""Asks endpoints the same question until enough of them agree."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, Transport

T = TypeVar("T")


class Poll(Generic[T]):
    """A value needs `agreement_count` endpoints, and None needs the transport's `confirmation_count`.

    It asks one endpoint first, and then concurrently as many as the missing answers plus the failures so far. So the
    number of round trips grows only with the logarithm of the number of failed endpoints.
    """

    def __init__(
        self, transport: Transport, fetch_answer: Callable[[str], Awaitable[T | None]], agreement_count: int
    ) -> None:
        self.errors: dict[str, Exception] = {}
        self._transport = transport
        self._fetch_answer = fetch_answer
        self._agreement_count = agreement_count
        self._answers: dict[str, T | None] = {}

    async def find_agreement(self, first_endpoint: str) -> tuple[str, T | None]:
        """Returns the agreed answer and the first endpoint that gave it. Retries until it is cancelled."""
        while True:
            endpoints = deque(self._transport.endpoints)
            endpoints.rotate(-endpoints.index(first_endpoint))
            await self._ask_endpoints(endpoints)
            for endpoint, answer in self._answers.items():
                if self._count_missing_answers(answer) <= 0:
                    return endpoint, answer
            await asyncio.sleep(RETRY_DELAY_S)

    def _count_missing_answers(self, answer: T | None) -> int:
        required_count = self._transport.confirmation_count if answer is None else self._agreement_count
        return min(required_count, len(self._transport.endpoints)) - list(self._answers.values()).count(answer)

    async def _ask_endpoints(self, endpoints: deque[str]) -> None:
        """Returns when an answer is agreed, or each of `endpoints` has answered or failed."""
        tasks: set[asyncio.Task[None]] = set()
        try:
            while endpoints or tasks:
                missing_count = min(map(self._count_missing_answers, self._answers.values()), default=1)
                if missing_count <= 0:
                    return
                while endpoints and len(tasks) < missing_count + len(self.errors):
                    tasks.add(asyncio.create_task(self._ask_endpoint(endpoints.popleft())))
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    tasks.remove(task)
                    task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _ask_endpoint(self, endpoint: str) -> None:
        try:
            self._answers[endpoint] = await self._fetch_answer(endpoint)
        except ENDPOINT_ERRORS as error:
            self.errors[endpoint] = error
