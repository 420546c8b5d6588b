"""Drives the submitted requests on the event loop, from the callers, the validators' answers and one timer."""

import asyncio
import time
from collections import OrderedDict

from furrow import frames
from furrow.account_queue import AccountQueue
from furrow.account_sender import AccountSender
from furrow.answers import AnswerHandler
from furrow.block_time import BlockTimeSource
from furrow.errors import ConfigurationError
from furrow.keys import Key
from furrow.monitor import ChainMonitor
from furrow.outcomes import OutcomeTracker
from furrow.proofs import ProofVerifier
from furrow.queries import QueryRunner
from furrow.request_connection import RequestConnectionPool
from furrow.requests import Request
from furrow.restart_barrier import RestartBarrier
from furrow.results import Refused
from furrow.session import SessionOptions
from furrow.submission import Submission, make_submission
from furrow.transport import Transport
from furrow.void_cancels import VoidCancelChecker
from furrow.waiter import Capacity, Waiter

TIMER_INTERVAL_S = 0.02
# Between the checks that visit every waiting or abandoned request.
SCAN_INTERVAL_S = 0.1
# The least recently used of further accounts without requests lose their sessions, and get new ones on demand.
MAX_IDLE_ACCOUNT_COUNT = 16_384


class Submitter:
    def __init__(
        self,
        transport: Transport,
        verifier: ProofVerifier,
        monitor: ChainMonitor,
        key: Key | None,
        queries: QueryRunner,
        order_lifetime_ms: int,
    ) -> None:
        genesis, settings = transport.genesis, transport.settings
        self._transport = transport
        self._monitor = monitor
        self._default_key = key
        self._options = SessionOptions(
            chain_id=genesis.chain_id,
            max_lifetime_ms=genesis.max_request_lifetime_ms,
            min_lifetime_ms=genesis.block_interval_ms,
            waits_for_predecessor=settings.retry_refused_orders,
            nonce=settings.session_nonce,
        )
        # By account key. An account has a sender while it has queued requests.
        self._senders: dict[bytes, AccountSender] = {}
        self._idle_queues: OrderedDict[bytes, AccountQueue] = OrderedDict()
        self._pool = RequestConnectionPool(transport, self._handle_frame, self._handle_connection_failure)
        self._barrier = RestartBarrier(queries, order_lifetime_ms)
        self._outcomes = OutcomeTracker(transport, self._pool, self._barrier)
        self._answers = AnswerHandler(transport, verifier, monitor, self._pool, self._outcomes, self._senders)
        self._block_time = BlockTimeSource(transport, verifier, self._handle_block_time, self._record_failure)
        self._void_cancels = VoidCancelChecker(queries, self._handle_void_cancels)
        self._timer: asyncio.TimerHandle | None = None
        self._scan_time = 0.0

    def track_request(self, request: Request, waiter: Waiter) -> None:
        """Fixes the position of `request`, unless it is already in flight. It waits until `waiter` has capacity."""
        if (submission := self._outcomes.find_submission(request)) is not None:
            submission.waiters.append(waiter)
            if waiter.capacity is not None:
                self.grant_capacity(request, waiter, waiter.capacity)
            return
        submission = make_submission(request, self._default_key, time.monotonic())
        submission.waiters.append(waiter)
        self._outcomes.add_submission(submission)
        if submission.versions and self._reject_distant_expiry(submission):
            return
        account_key = submission.account_key
        if (sender := self._senders.get(account_key)) is None:
            queue = self._idle_queues.pop(account_key, None) or AccountQueue(account_key, self._options)
            sender = self._senders[account_key] = AccountSender(queue, self._transport, self._pool)
        sender.queue.add_submission(submission, waiter.capacity is not None)
        self._advance_account(account_key)
        if self._timer is None:
            self._schedule_timer(was_delayed=False)

    def grant_capacity(self, request: Request, waiter: Waiter, capacity: Capacity) -> None:
        """The caller of `track_request` has acquired `capacity` after a wait."""
        if (submission := self._outcomes.find_submission(request)) is None or waiter not in submission.waiters:
            capacity.release()
            return
        waiter.capacity = capacity
        if (sender := self._senders.get(submission.account_key)) is not None:
            sender.queue.grant_capacity(submission)
            self._advance_account(submission.account_key)

    def withdraw_request(self, request: Request, waiter: Waiter) -> None:
        """The caller of `track_request` was interrupted in its wait for capacity."""
        if (submission := self._outcomes.find_submission(request)) is not None and submission.waiters == [waiter]:
            sender = self._senders.get(submission.account_key)
            if sender is not None and submission in sender.queue.waiting:
                sender.queue.drop_waiting(submission, "its submission was interrupted")
                self._advance_account(submission.account_key)

    async def close(self) -> None:
        self._senders.clear()
        for submission in list(self._outcomes.submissions.values()):
            self._outcomes.report_unknown(submission, "the client was closed before the outcome")
        self._remove_versions()
        if self._timer is not None:
            self._timer.cancel()
        await asyncio.gather(
            self._pool.close(), self._block_time.close(), self._void_cancels.close(), self._barrier.close()
        )

    def _remove_versions(self) -> None:
        for version in list(self._pool.versions.values()):
            self._pool.remove_version(version)

    def _reject_distant_expiry(self, submission: Submission) -> bool:
        """No block can execute such a request yet, but a faulty validator could keep it until one can."""
        genesis = self._transport.genesis
        lifetime_ms = submission.expiry_ms - max(self._block_time.read_clock())
        if lifetime_ms <= genesis.max_request_lifetime_ms + genesis.max_clock_skew_ms:
            return False
        message = f"its lifetime of {lifetime_ms} ms exceeds max_request_lifetime_ms {genesis.max_request_lifetime_ms}"
        submission.last_refusal = Refused("", "expiry_too_late", message, 0.0)
        submission.remove_from_queue("this client did not send it")
        if submission.request.may_be_held:
            self._outcomes.report_unknown(submission, submission.failure_reason)
        self._outcomes.check_abandoned(submission)
        return True

    def _advance_account(self, account_key: bytes) -> None:
        """Sends what has become due, and reports what is decided."""
        if (sender := self._senders.get(account_key)) is None:
            return
        queue, clock, now = sender.queue, self._block_time.read_clock(), time.monotonic()
        sender.retry_if_due(clock, now)
        for submission in queue.admit_submissions(clock, not self._block_time.has_only_lagging_endpoints):
            sender.send_submission(submission, now)
        if queue.close_blocking_session(clock, now):
            sender.resend_submissions(clock, now)
        changed, queue.changed = queue.changed, []
        for submission in changed:
            self._outcomes.check_abandoned(submission)
        if queue.is_idle():
            del self._senders[account_key]
            self._idle_queues[account_key] = queue
            if len(self._idle_queues) > MAX_IDLE_ACCOUNT_COUNT:
                self._idle_queues.popitem(last=False)

    def _schedule_timer(self, was_delayed: bool) -> None:
        self._monitor.keep_running()
        self._block_time.require_recent_time()
        due_time = time.monotonic() + TIMER_INTERVAL_S
        self._timer = asyncio.get_running_loop().call_later(TIMER_INTERVAL_S, self._handle_timer, due_time, was_delayed)

    def _handle_timer(self, due_time: float, was_delayed: bool) -> None:
        now, self._timer = time.monotonic(), None
        # After the event loop was blocked, the answers that arrived meanwhile are read before any timeout is judged.
        is_delayed = now > due_time + TIMER_INTERVAL_S and not was_delayed
        if self._senders or self._outcomes.submissions:
            self._schedule_timer(is_delayed)
        if not is_delayed:
            self._check_timeouts(now)

    def _check_timeouts(self, now: float) -> None:
        awaited_endpoints = {sender.endpoint for sender in self._senders.values()}
        has_timeout = any(sender.backoff_factor > 1 for sender in self._senders.values())
        for endpoint, connection in self._pool.connections.items():
            if has_timeout or endpoint in awaited_endpoints or not connection.is_open:
                connection.add_waiting_time(TIMER_INTERVAL_S)
        clock, result_timeout_s = self._block_time.read_clock(), self._answers.get_result_timeout_s()
        if is_scan_due := now >= self._scan_time:
            self._scan_time = now + SCAN_INTERVAL_S
            self._outcomes.check_watches(now)
        for account_key, sender in list(self._senders.items()):
            is_sending = sender.check_timeouts(clock, now, result_timeout_s)
            if is_scan_due:
                sender.queue.expire_waiting(clock, self._outcomes.last_connection_failure)
                if not is_sending:
                    sender.resend_submissions(clock, now)
                if sender.has_stalled_cancels and not self._void_cancels.is_checking(account_key):
                    sender.has_stalled_cancels = False
                    if submissions := sender.queue.list_checkable_cancels(clock.block_time_ms):
                        self._void_cancels.start_check(account_key, submissions)
            self._advance_account(account_key)

    def _handle_void_cancels(self, account_key: bytes) -> None:
        if (sender := self._senders.get(account_key)) is not None:
            sender.resend_submissions(self._block_time.read_clock(), time.monotonic())
            self._advance_account(account_key)

    def _handle_frame(self, endpoint: str, frame: frames.ServerFrame) -> None:
        try:
            self._answers.handle_frame(endpoint, frame)
        finally:
            while self._answers.changed_accounts:
                self._advance_account(self._answers.changed_accounts.pop())

    def _handle_block_time(self, outage: Refused | None) -> None:
        """During `outage`, no request can be signed, and orders do not wait for its end."""
        for account_key, sender in list(self._senders.items()):
            for submission in list(sender.queue.waiting) if outage else ():
                submission.last_refusal = outage
                if submission.payload.has_order and not self._transport.settings.retry_refused_orders:
                    sender.queue.abandon_waiting(submission, "no endpoint accepted it")
            self._advance_account(account_key)

    def _handle_connection_failure(self, endpoint: str, error: Exception) -> None:
        self._record_failure(endpoint, error)
        for account_key, sender in list(self._senders.items()):
            if sender.endpoint == endpoint:
                sender.handle_connection_failure(self._block_time.read_clock(), time.monotonic())
                self._advance_account(account_key)

    def _record_failure(self, endpoint: str, error: Exception) -> None:
        self._outcomes.last_connection_failure = f"; the last connection failure was {error!r} at {endpoint}"
        try:
            self._transport.check_configuration()
        except ConfigurationError as cause:
            for submission in list(self._outcomes.submissions.values()):
                if submission.session is None and submission.is_queued:
                    self._senders[submission.account_key].queue.drop_waiting(submission, str(cause))
                    self._outcomes.report_outcome(submission, ConfigurationError(str(cause)))
                elif any(version.was_sent for version in submission.versions):
                    self._outcomes.report_unknown(submission, str(cause))
                else:
                    submission.abandon_actions(str(cause))
                    submission.current, submission.cancel_deadline_ms = None, -1
                    for version in submission.versions:
                        self._pool.withdraw_version(version)
                    self._outcomes.report_outcome(submission, ConfigurationError(str(cause)))
