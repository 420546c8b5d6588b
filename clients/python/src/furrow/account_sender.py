"""Sends one account's requests to one endpoint after another.

Any order, loss or duplication is safe. An endpoint gets all undecided requests in order only so that none of them is
superseded by a later one.
"""

import itertools
import math
import time

from furrow.account_queue import AccountQueue
from furrow.outcomes import retract_pending_result
from furrow.request_connection import RequestConnectionPool
from furrow.session import Clock
from furrow.submission import Submission
from furrow.transport import RETRY_DELAY_S, Transport

# A request goes without a delay to this many endpoints that decline it, or to f + 1 if those are more.
MIN_IMMEDIATE_RETRY_COUNT = 4
# The delay of its further retries doubles between these limits.
MIN_RETRY_DELAY_S = 0.02
MAX_RETRY_DELAY_S = 1.0
# After one failure, this many further endpoints are used concurrently. After more failures, f + 1 are.
INITIAL_FAN_OUT = 4
# The timeouts double with each consecutive timeout, up to this factor.
MAX_BACKOFF_FACTOR = 64
# A resend visits every undecided request, so the next one waits for this multiple of its duration.
RESEND_PAUSE_FACTOR = 3


class AccountSender:
    """Times are those of `time.monotonic`."""

    def __init__(self, queue: AccountQueue, transport: Transport, pool: RequestConnectionPool) -> None:
        self.queue = queue
        self.endpoint = pool.choose_best_endpoint()
        self.backoff_factor = 1
        self.has_stalled_cancels = False  # An endpoint has refused a cancel as `rate_limited` since the last check.
        self._transport = transport
        self._ranking = transport.ranking
        self._pool = pool
        self._retry_time = math.inf
        self._min_retry_time = 0.0
        # Since the last commit.
        self._failure_count = 0
        self._excluded_endpoints: set[str] = set()
        # The earliest time at which overdue cancels are sent to further endpoints, and how often in a row they were.
        self._broadcast_time = 0.0
        self._broadcast_count = 0
        pool.open_connection(self.endpoint)

    def send_submission(self, submission: Submission, now: float) -> None:
        if submission.current is not None and self.endpoint not in submission.current.holders:
            submission.send_time = now
            self._pool.send_version(self.endpoint, submission.current)

    def resend_submissions(self, clock: Clock, now: float) -> None:
        start_time = time.monotonic()
        self.queue.update_versions(clock, self.endpoint)
        for submission in self.queue.iterate_admitted():
            self.send_submission(submission, now)
        self._min_retry_time = now + RESEND_PAUSE_FACTOR * (time.monotonic() - start_time)

    def watch_earlier_versions(self, submission: Submission, endpoint: str) -> None:
        """One of them may have executed, and then no endpoint reports a result for the current one."""
        for version in submission.versions:
            if version is not submission.current and version.may_have_executed():
                self._pool.watch_version(endpoint, version)

    def has_untried_endpoint(self, submission: Submission) -> bool:
        return any(self._pool.iterate_responsive_endpoints(submission.declining_endpoints))

    def schedule_retry(self, submission: Submission, is_new_decline: bool, retry_after_s: float, now: float) -> None:
        """No endpoint holds the current version of `submission` any more."""
        self._excluded_endpoints |= submission.declining_endpoints
        max_count = max(MIN_IMMEDIATE_RETRY_COUNT, self._transport.confirmation_count)
        is_immediate = is_new_decline and len(submission.declining_endpoints) < max_count
        needs_substitute = submission.is_abandoned and not (submission.current and submission.current.is_substitute)
        delay_s = 0.0
        if is_immediate and self.has_untried_endpoint(submission):
            if not any(self._pool.iterate_responsive_endpoints(self._excluded_endpoints)):
                self._excluded_endpoints = set(submission.declining_endpoints)
        elif not needs_substitute:
            delay_s = min(max(retry_after_s, MIN_RETRY_DELAY_S * 2**submission.retry_count), MAX_RETRY_DELAY_S)
            submission.retry_count += delay_s < MAX_RETRY_DELAY_S
        self._retry_time = min(self._retry_time, now + delay_s)

    def retry_if_due(self, clock: Clock, now: float) -> None:
        if now >= self._retry_time and now >= self._min_retry_time:
            self._change_endpoint(clock, now)

    def handle_connection_failure(self, clock: Clock, now: float) -> None:
        self._clear_holders()
        if (self._failure_count + 1) % len(self._ranking.endpoints):
            self._fail_over(clock, now)
        else:
            self._retry_time = min(self._retry_time, now + RETRY_DELAY_S)

    def record_commit(self) -> None:
        """A commit at `endpoint` shows that the endpoints that declined requests were at fault, not the account."""
        if self._failure_count and self._retry_time == math.inf:
            for endpoint in self._excluded_endpoints - {self.endpoint}:
                self._ranking.demote_endpoint(endpoint)
            self._excluded_endpoints.clear()
            self._failure_count, self.backoff_factor = 0, 1

    def check_timeouts(self, clock: Clock, now: float, result_timeout_s: float) -> bool:
        """Returns False if no request is being sent."""
        sent = (entry for entry in self.queue.iterate_admitted() if entry.current is not None)
        if (oldest := next(sent, None)) is None:
            return False
        timeout_s = min(self.backoff_factor * result_timeout_s, self._transport.settings.failover_timeout_s)
        awaits_retry = self._retry_time < math.inf and not (oldest.current and oldest.current.holders)
        connection = self._pool.connections.get(self.endpoint)
        is_unresponsive = connection is not None and connection.is_unresponsive(self.backoff_factor)
        if is_unresponsive or (not awaits_retry and now > oldest.send_time + timeout_s):
            self._ranking.demote_endpoint(self.endpoint)
            self.backoff_factor = min(2 * self.backoff_factor, MAX_BACKOFF_FACTOR)
            self._clear_holders()
            self._fail_over(clock, now)
        elif not self._excluded_endpoints and self._retry_time == math.inf and self._has_better_endpoint():
            self._change_endpoint(clock, now)
        if now >= max(self._broadcast_time, oldest.start_time + result_timeout_s):
            self._broadcast_overdue_cancels(now, result_timeout_s)
        return True

    def _has_better_endpoint(self) -> bool:
        endpoints = self._ranking.endpoints
        return endpoints.index(self._pool.choose_best_endpoint()) < endpoints.index(self.endpoint)

    def _clear_holders(self) -> None:
        for submission in self.queue.iterate_admitted():
            for version in submission.versions:
                self._pool.withdraw_version(version)
                version.holders.clear()

    def _fail_over(self, clock: Clock, now: float) -> None:
        self._change_endpoint(clock, now)
        for submission in self.queue.iterate_admitted():
            self.watch_earlier_versions(submission, self.endpoint)

    def _change_endpoint(self, clock: Clock, now: float) -> None:
        previous_connection = self._pool.connections.get(self.endpoint)
        for submission in self.queue.iterate_admitted():
            retract_pending_result(submission)
            if previous_connection is not None and submission.current is not None:
                previous_connection.withdraw_version(submission.current)
        self._failure_count += 1
        self._retry_time = math.inf
        candidates = self._pool.iterate_responsive_endpoints(self._excluded_endpoints)
        if (endpoint := next(candidates, None)) is None:
            self._excluded_endpoints.clear()
        self.endpoint = endpoint or self._pool.choose_best_endpoint()
        # The connections for the next attempts open now, so that the timeouts of paused validators overlap.
        for endpoint in itertools.islice(candidates, self._get_fan_out(self._failure_count)):
            self._pool.open_connection(endpoint)
        self.resend_submissions(clock, now)
        for submission in self.queue.iterate_admitted():
            if submission.retry_count:
                self.watch_earlier_versions(submission, self.endpoint)

    def _get_fan_out(self, failure_count: int) -> int:
        return max(INITIAL_FAN_OUT, self._transport.confirmation_count if failure_count > 1 else 0)

    def _broadcast_overdue_cancels(self, now: float, result_timeout_s: float) -> None:
        """One of f + 1 endpoints is correct, however the others delay the attempts."""
        max_start_time = now - result_timeout_s
        overdue = (entry for entry in self.queue.iterate_admitted() if entry.start_time <= max_start_time)
        versions = [entry.current for entry in overdue if entry.current is not None]
        while versions and not (versions[-1].is_substitute or versions[-1].submission.payload.is_cancel_only):
            versions.pop()
        self._broadcast_count = self._broadcast_count + 1 if versions else 0
        endpoint_count = min(self._get_fan_out(self._broadcast_count), self._transport.confirmation_count)
        endpoints = self._pool.iterate_responsive_endpoints([self.endpoint])
        for endpoint in itertools.islice(endpoints, endpoint_count if versions else 0):
            for version in versions:
                self._pool.send_version(endpoint, version)
        self._broadcast_time = now + min(result_timeout_s * max(1, self._broadcast_count), MAX_RETRY_DELAY_S)
