"""Reports the outcomes of requests, and asks the endpoints for those of the abandoned ones."""

import math
import time
from dataclasses import dataclass

from furrow.errors import FurrowError
from furrow.refusals import describe_failure, make_failure_error
from furrow.request_connection import RequestConnectionPool
from furrow.request_errors import OutcomeUnknownError
from furrow.requests import Request
from furrow.restart_barrier import RestartBarrier
from furrow.results import RequestUpdate, Result, Retraction
from furrow.submission import Submission
from furrow.transport import Transport

# A receipt usually decides an abandoned request within this time, which saves the first round of watches.
FIRST_WATCH_DELAY_S = 0.1
# Each round of watches waits this much longer than the previous one.
WATCH_DELAY_STEP_S = 1.0
# Up to this many times `max_in_flight_requests` abandoned requests do not count as in flight.
MAX_WATCHED_FACTOR = 10


def send_update(submission: Submission, update: RequestUpdate) -> None:
    for waiter in submission.waiters:
        waiter.send_update(update)


def retract_pending_result(submission: Submission) -> None:
    if submission.pending_block_id is not None:
        send_update(submission, Retraction(submission.pending_block_id))
        submission.pending_block_id = None


def _deliver_outcome(submission: Submission, outcome: Result | FurrowError) -> None:
    for waiter in submission.waiters:
        waiter.deliver_outcome(outcome)
    submission.waiters.clear()


@dataclass(slots=True)
class _Watch:
    """Times are those of `time.monotonic`."""

    next_round_time: float
    deadline: float
    round_count: int = 0


class OutcomeTracker:
    def __init__(self, transport: Transport, pool: RequestConnectionPool, barrier: RestartBarrier) -> None:
        self.submissions: dict[int, Submission] = {}  # Those without an outcome, by the `id` of their request.
        self.last_connection_failure = ""
        self._transport = transport
        self._pool = pool
        self._barrier = barrier
        self._watches: dict[Submission, _Watch] = {}

    def add_submission(self, submission: Submission) -> None:
        self.submissions[id(submission.request)] = submission
        for version in submission.versions:
            self._pool.versions[version.request_id] = version

    def find_submission(self, request: Request) -> Submission | None:
        """Returns the undecided submission of `request` or of a copy."""
        for signed in request.get_versions():
            if (version := self._pool.versions.get(signed.request_id)) and not version.submission.has_outcome:
                return version.submission
        return self.submissions.get(id(request))

    def report_outcome(self, submission: Submission, outcome: Result | FurrowError) -> None:
        """Only the first outcome counts. The request's cancels are still sent while it is queued."""
        if not submission.has_outcome:
            submission.has_outcome = True
            del self.submissions[id(submission.request)]
            self._watches.pop(submission, None)
            retract_pending_result(submission)
            for waiter in submission.waiters:
                waiter.release_capacity()
            if isinstance(outcome, Result):
                self._barrier.schedule_delivery(
                    submission, outcome.time_ms, lambda: _deliver_outcome(submission, outcome)
                )
            else:
                _deliver_outcome(submission, outcome)
        self._release_versions(submission)

    def report_unknown(self, submission: Submission, reason: str) -> None:
        self.report_outcome(submission, OutcomeUnknownError(describe_failure(submission, reason), submission.request))

    def check_abandoned(self, submission: Submission, cancel_result: Result | None = None) -> None:
        """The only function that reports that a request did not execute. Without that evidence, it starts a watch."""
        now = time.monotonic()
        if submission.has_outcome:
            self._release_versions(submission)
        elif not (versions := submission.list_undecided_versions()):
            submission.failure_reason += self._describe_slow_clock(now)
            error = make_failure_error(submission, now)
            error.cancel_result = cancel_result
            submission.request.has_failed = True
            self.report_outcome(submission, error)
        elif submission not in self._watches:
            settings = self._transport.settings
            lifetime_s = max(0.0, max(version.expiry_ms for version in versions) / 1000 - time.time())
            self._watches[submission] = _Watch(now + FIRST_WATCH_DELAY_S, now + lifetime_s + settings.outcome_timeout_s)
            if len(self._watches) <= MAX_WATCHED_FACTOR * settings.max_in_flight_requests:
                for waiter in submission.waiters:
                    waiter.release_capacity()

    def check_watches(self, now: float) -> None:
        """Asks for the missing `expired` reports, and asks twice as many endpoints in each further round."""
        required_count = self._transport.confirmation_count
        for submission, watch in list(self._watches.items()):
            if now < watch.next_round_time and now < watch.deadline:
                continue
            if not (versions := submission.list_undecided_versions()):
                self.check_abandoned(submission)  # Its last copy was withdrawn before it was sent.
                continue
            report_count = min(len(version.void_reporters) for version in versions)
            if now >= watch.deadline:
                reason = f"no proof, and {report_count} of {required_count} required `expired` reports"
                self.report_unknown(submission, reason + self.last_connection_failure)
                continue
            for version in filter(lambda entry: entry.may_have_executed(), submission.versions):
                endpoints = [url for url in self._transport.ranking.endpoints if url not in version.void_reporters]
                for endpoint in endpoints[: (required_count - report_count) << watch.round_count]:
                    self._pool.watch_version(endpoint, version)
            watch.round_count += 1
            watch.next_round_time = now + WATCH_DELAY_STEP_S * watch.round_count

    def _describe_slow_clock(self, now: float) -> str:
        """Lifetimes start at this machine's clock, so a slow one makes requests expire at once."""
        lag_s = self._transport.estimate_node_time_ms(now) / 1000 - time.time()
        is_slow = self._transport.genesis.max_clock_skew_ms / 1000 < lag_s < math.inf
        return f"; this machine's clock is {lag_s:.0f} s behind the nodes' clocks" if is_slow else ""

    def _release_versions(self, submission: Submission) -> None:
        if not submission.is_queued:
            for version in submission.versions:
                self._pool.remove_version(version)
            submission.versions.clear()  # They refer to it, and only the garbage collector frees a cycle.
