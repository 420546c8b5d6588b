"""Asks endpoints the same question until enough of them agree."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, Generic, TypeVar

import aiohttp

from furrow.errors import UnavailableError
from furrow.tally import Tally
from furrow.transport import ENDPOINT_ERRORS, RETRY_DELAY_S, HistoryUnavailableError, StaleAnswerError, Transport

# A connection, the check of the chain id, the query, and its repetition for `not_found`.
QUERY_ROUND_TRIP_COUNT = 4
# The delay between rounds doubles from this to RETRY_DELAY_S.
INITIAL_RETRY_DELAY_S = 0.01
# State counts as changing too fast for an agreement after the round that reaches this many questions.
MIN_QUESTION_COUNT = 12
# Too few endpoints count as available after this many rounds in which the others have failed.
MIN_FAILED_ROUND_COUNT = 5

T = TypeVar("T")


class Poll(Generic[T]):
    """A value needs `agreement_count` equal answers, and None the transport's `agreement_count`.

    It concurrently asks as many endpoints as the missing answers plus the endpoints that have failed or are overdue. So
    the number of round trips grows only with the logarithm of the number of failed endpoints.
    """

    def __init__(
        self,
        transport: Transport,
        fetch_answer: Callable[[str], Awaitable[T | None]],
        agreement_count: int,
        previous: "Poll[Any] | None" = None,
    ) -> None:
        """The timeouts of silent endpoints continue from `previous`."""
        self.errors: dict[str, Exception] = {}
        self._round_count = 0
        self.is_confirmed = False
        self.confirmed_fields: tuple[str, ...] = ()  # Of an unconfirmed value.
        self._transport = transport
        self._fetch_answer = fetch_answer
        self._agreement_count = min(agreement_count, len(transport.endpoints))
        self._tally: Tally[T] = Tally(self._agreement_count, transport.agreement_count)
        self._answers = self._tally.latest_answers
        self._tasks: dict[asyncio.Task[None], str] = {}
        self._overdue_endpoints: set[str] = set()
        self._first_request_times: dict[str, float] = previous._first_request_times if previous else {}
        self._start_time = 0.0

    async def find_agreement(self, allows_unconfirmed: bool = False, demotes_overdue: bool = True) -> T | None:
        """Retries until it is cancelled, unless a retry cannot help.

        With `allows_unconfirmed`, it returns the first value in the ranking if the endpoints differ or fail.
        """
        self._start_time, delay_s = time.monotonic(), INITIAL_RETRY_DELAY_S
        try:
            while True:
                await self._ask_endpoints()
                if self._tally.is_agreed:
                    for endpoint in self._overdue_endpoints if demotes_overdue else ():
                        self._transport.ranking.demote_endpoint(endpoint)
                    self.is_confirmed = True
                    return self._tally.agreed_answer
                self._round_count += 1
                if allows_unconfirmed and (values := self.get_values()) and self._is_agreement_unlikely():
                    # Any false endpoint could win a selection by content, by copying fields of the other answers.
                    endpoint = next(iter(values))
                    self.confirmed_fields = self._tally.list_confirmed_fields(endpoint)
                    return values[endpoint]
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

    def has_only_overdue_requests(self) -> bool:
        """True once each endpoint has answered, has failed, or was first asked `failover_timeout_s` ago."""
        max_start_time = time.monotonic() - self._transport.settings.failover_timeout_s
        endpoints = {entry for entry, start_time in self._first_request_times.items() if start_time < max_start_time}
        return len(endpoints.union(self._answers, self.errors)) == len(self._transport.endpoints)

    def get_values(self) -> dict[str, T]:
        """Returns each endpoint's latest answer other than None, in the order of the ranking."""
        endpoints = self._transport.ranking.endpoints
        return {endpoint: value for endpoint in endpoints if (value := self._answers.get(endpoint)) is not None}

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
            return answer_count >= required_count or self.has_only_overdue_requests()
        silent_endpoints = self._overdue_endpoints & self._transport.silent_endpoints
        remaining_count = len(set(self._list_remaining_endpoints()) - silent_endpoints)
        if answer_count < required_count:
            # An endpoint that is behind is likely to catch up, and one that keeps failing is not.
            is_any_behind = any(isinstance(error, StaleAnswerError) for error in self.errors.values())
            keeps_failing = self._round_count >= MIN_FAILED_ROUND_COUNT and self.has_all_outcomes()
            return remaining_count == 0 or (keeps_failing and not is_any_behind)
        if min(self._tally.list_missing_counts()) <= 0:
            return False  # Only the heights differ.
        is_changing = len(self._tally.changing_endpoints) >= required_count
        has_enough_answers = is_changing or answer_count >= 2 * required_count - 1 or remaining_count == 0
        return has_enough_answers and self._round_count * len(self._transport.endpoints) >= MIN_QUESTION_COUNT

    def _check_remaining_endpoints(self) -> None:
        endpoints, history_errors = self._list_remaining_endpoints(), self._list_history_errors()
        if not endpoints and len(history_errors) >= self._transport.agreement_count:
            raise UnavailableError(f"no reachable validator retains the history: {history_errors[0]}")

    async def _ask_endpoints(self) -> None:
        """Returns when an answer is agreed, or each endpoint has answered, has failed or is overdue."""
        tasks, overdue_endpoints = self._tasks, self._overdue_endpoints
        self._remove_finished_tasks()
        endpoints = deque(
            endpoint for endpoint in self._transport.ranking.endpoints if endpoint not in overdue_endpoints
        )
        timeout_s = self._transport.get_response_timeout_s(self._transport.ranking.endpoints[0], QUERY_ROUND_TRIP_COUNT)
        # Changing state is most likely to be equal on endpoints that are asked at the same time.
        if self.get_values():
            for endpoint in [entry for entry in endpoints if entry in self._answers or self._round_count > 1]:
                endpoints.remove(endpoint)
                self._start_task(endpoint)
        while not self._tally.is_agreed and (endpoints or len(tasks) > len(overdue_endpoints)):
            missing_counts = self._tally.list_missing_counts()
            missing_count = min(missing_counts, default=self._agreement_count)
            if missing_count <= 0 and len(tasks) == len(overdue_endpoints):
                return  # Only the heights differ, so the same endpoints are asked again.
            extra_count = len(self.errors) + 2 * len(overdue_endpoints) + 2 * max(0, len(missing_counts) - 1)
            while endpoints and missing_count > 0 and len(tasks) < missing_count + extra_count:
                self._start_task(endpoints.popleft())
            finished_tasks, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if not finished_tasks:
                # Further downloads would slow down one that is in progress.
                is_late = timeout_s > self._transport.settings.failover_timeout_s / 2
                receiving_counts = self._transport.receiving_counts
                overdue_endpoints.update(entry for entry in tasks.values() if is_late or not receiving_counts[entry])
                timeout_s *= 2
            self._remove_finished_tasks()

    def _start_task(self, endpoint: str) -> None:
        self._first_request_times.setdefault(endpoint, time.monotonic())
        self._tasks[asyncio.create_task(self._ask_endpoint(endpoint))] = endpoint

    def _remove_finished_tasks(self) -> None:
        for task in [task for task in self._tasks if task.done()]:
            self._overdue_endpoints.discard(self._tasks.pop(task))
            task.result()

    async def _ask_endpoint(self, endpoint: str) -> None:
        try:
            self._tally.add_answer(endpoint, await self._fetch_answer(endpoint))
            self.errors.pop(endpoint, None)
        except (StaleAnswerError, HistoryUnavailableError) as error:
            self.errors[endpoint] = error
        except ENDPOINT_ERRORS as error:
            self.errors[endpoint] = error
            self._transport.record_failure(endpoint, error)
            self._transport.check_configuration()
