"""Sends each account's requests to one validator after another, until their outcomes are established."""

import asyncio
import itertools
import time
from collections.abc import Container, Iterator

from furrow import frames
from furrow.account_queue import AccountQueue
from furrow.actions import contains_order, is_cancel_only, moves_collateral
from furrow.cancel_copies import CancelCopier
from furrow.endpoints import LatencyEstimator
from furrow.errors import (
    ConfigurationError,
    FurrowError,
    OutcomeUnknownError,
    ProofError,
    ProtocolError,
    RequestExpiredError,
)
from furrow.events import EVENT_CODEC, RECEIPT_CODEC
from furrow.monitor import ChainMonitor
from furrow.proofs import EventProof, ProofVerifier
from furrow.request_connection import RequestConnection
from furrow.requests import Accepted, PendingEvents, Refused, Request, Result
from furrow.session import Session
from furrow.submission import (
    IMMEDIATE_REFUSALS,
    OUTAGE_REFUSALS,
    PERMANENT_REFUSALS,
    Submission,
    UpdateCallback,
    Waiter,
)
from furrow.transport import COMMIT_INTERVAL_COUNT, RETRY_DELAY_S, Transport

TIMER_INTERVAL_S = 0.02
MIN_RESULT_TIMEOUT_S = 0.2
# A deposit or a trade key that is still being committed gets at least this long to reach the validators.
MIN_ACCOUNT_GRACE_S = 1.0
# A queue waits before its next attempt each time that this many endpoints, or f + 1 if more, have declined it.
MIN_IMMEDIATE_RETRY_COUNT = 4
# After one failure, this many further endpoints are used concurrently. After more failures, f + 1 are.
INITIAL_FAN_OUT = 4
MAX_RETRY_DELAY_S = 1.0
MAX_REFUSAL_MESSAGE_LENGTH = 500
# Up to this many times `max_in_flight_requests` await their expiry after a refusal without counting as in flight.
MAX_WATCHED_FACTOR = 10
WATCH_CHECK_INTERVAL_S = 0.25


class Submitter:
    def __init__(self, transport: Transport, verifier: ProofVerifier, monitor: ChainMonitor, session: Session) -> None:
        self._transport = transport
        self._ranking = transport.ranking
        self._settings = transport.settings
        self._block_interval_s = transport.genesis.block_interval_ms / 1000
        self._verifier = verifier
        self._monitor = monitor
        self._session = session
        self._commit_latency = LatencyEstimator()
        self._cancel_copier = CancelCopier(verifier.chain_id)
        # Each submission is in the queue of its account until its lifetime ends, and in `_watched` afterwards.
        self._submissions: dict[bytes, Submission] = {}
        self._queues: dict[bytes, AccountQueue] = {}
        self._watched: dict[bytes, Submission] = {}
        self._connections: dict[str, RequestConnection] = {}
        self._failed_endpoints: set[str] = set()
        self._submission_indexes = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._last_connection_failure = ""
        self._watch_check_time = 0.0

    def track_request(self, request: Request, on_update: UpdateCallback | None, waiter: Waiter) -> None:
        """Starts to send `request`, unless it is already in flight. The caller limits the number of waiters."""
        if not self._submissions:
            self._cancel_copier.clear_sessions()
        if (submission := self._submissions.get(request.request_id)) is None:
            submission = self._add_submission(request)
            self._add_copies(submission, self._cancel_copier.sign_copies(submission, self._submissions.values()))
        if on_update is not None:
            submission.callbacks.append(on_update)
        submission.waiters.append(waiter)

    async def close(self) -> None:
        for submission in list(self._submissions.values()):
            self._end_as_unknown(submission, "the client was closed before the outcome")
        if self._timer is not None:
            self._timer.cancel()
        tasks = [connection.task for connection in self._connections.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _add_copies(self, submission: Submission, copies: list[Request]) -> None:
        for copy in copies:
            if copy.request_id not in self._submissions:
                submission.undecided_copy_count += 1
                self._add_submission(copy).original = submission

    def _add_submission(self, request: Request) -> Submission:
        now = time.monotonic()
        deadline = now + self._settings.outcome_timeout_s
        submission = Submission(request, next(self._submission_indexes), now, deadline, request.may_be_held)
        submission.is_resubmission, request.may_be_held = request.may_be_held, True
        submission.start_height = self._verifier.highest_height
        submission.deadline += max(0.0, submission.get_remaining_lifetime_s())
        self._submissions[request.request_id] = submission
        if (queue := self._queues.get(request.account_key)) is None:
            queue = self._queues[request.account_key] = AccountQueue(endpoint=self._choose_best_endpoint())
        queue.submissions[request.request_id] = submission
        submission.send_time = now
        if queue.endpoint is not None and not queue.declined:
            queue.unanswered_ids.add(request.request_id)
            self._open_connection(queue.endpoint).send_request(submission)
        elif not queue.has_unsent_cancel and is_cancel_only(request.actions):
            queue.has_unsent_cancel = True
            if queue.endpoint is None and queue.is_cancel_due():
                self._start_attempt(queue)
        if self._timer is None:
            self._schedule_timer(was_delayed=False)
        return submission

    def _open_connection(self, endpoint: str) -> RequestConnection:
        if (connection := self._connections.get(endpoint)) is None:
            connection = RequestConnection(self._transport, endpoint, self._handle_frame, self._handle_failure)
            self._connections[endpoint] = connection
        return connection

    def _iterate_responsive_endpoints(self, excluded: Container[str] = ()) -> Iterator[str]:
        """Includes those that were never tried. It reconnects to failed ones, so that no request has to wait there."""
        for endpoint in self._ranking.endpoints:
            if endpoint in excluded:
                continue
            if endpoint in self._failed_endpoints and not self._open_connection(endpoint).is_open:
                continue
            if endpoint not in self._connections or not self._connections[endpoint].is_unresponsive(1):
                yield endpoint

    def _choose_best_endpoint(self) -> str:
        return next(self._iterate_responsive_endpoints(), self._ranking.endpoints[0])

    def _remove_from_queue(self, submission: Submission) -> None:
        request = submission.request
        for connection in self._connections.values():
            connection.withdraw_request(request.request_id)
        if self._watched.pop(request.request_id, None) is None:
            queue = self._queues[request.account_key]
            queue.remove_submission(request.request_id)
            if not queue.submissions:
                del self._queues[request.account_key]

    def _end_submission(self, submission: Submission, outcome: Result | FurrowError) -> None:
        self._remove_from_queue(submission)
        del self._submissions[submission.request.request_id]
        self._session.record_outcome(submission.request)
        self._add_copies(submission, self._cancel_copier.sign_order_cancels(submission, outcome))
        submission.set_outcome(outcome)

    def _end_as_unknown(self, submission: Submission, reason: str) -> None:
        self._end_submission(submission, OutcomeUnknownError(submission.describe_failure(reason), submission.request))

    def _stop_refused_submission(self, submission: Submission, refusal: Refused, reason: str) -> None:
        """Sends no further copy. While one may be held, only a proof or the expiry ends `submission`."""
        # A faulty validator can keep what it refuses, and a repeated payment cannot be undone.
        is_trusted = refusal.code in PERMANENT_REFUSALS or self._transport.confirmation_count == 1
        submission.needs_expiry |= not is_trusted and moves_collateral(submission.actions)
        submission.refusal_reason = reason
        if not self._report_refusal(submission):
            max_wait_s = self._transport.genesis.max_request_lifetime_ms / 1000 + self._settings.outcome_timeout_s
            submission.deadline = min(submission.deadline, time.monotonic() + max_wait_s)
            self._start_watching(submission)
            if len(self._watched) <= MAX_WATCHED_FACTOR * self._settings.max_in_flight_requests:
                for waiter in submission.waiters:
                    waiter.release_capacity()

    def _report_refusal(self, submission: Submission) -> bool:
        """The only function that ends a request as refused. Returns whether it did."""
        if submission.refusal_reason is None or submission.last_refusal is None or submission.may_be_held:
            return False
        if submission.is_awaiting_expiry() and len(submission.expired_endpoints) < self._transport.agreement_count:
            return False
        submission.request.may_be_held = False
        self._end_submission(
            submission, submission.make_refusal_error(submission.last_refusal, submission.refusal_reason)
        )
        return True

    def _stop_sending(self, submission: Submission, reason: str, min_refusal_count: int) -> None:
        if submission.last_refusal:
            submission.needs_expiry |= len(submission.all_refusing_endpoints) < min_refusal_count
            self._stop_refused_submission(submission, submission.last_refusal, reason)
        else:
            self._start_watching(submission)

    def _stop_overtaken_submissions(self, queue: AccountQueue) -> None:
        for submission in queue.list_overtaken_submissions():
            reason = "it was refused and a later request was accepted, so a resend would execute out of order"
            self._stop_sending(submission, reason, self._transport.agreement_count)
        queue.prune_early_commits()

    def _stop_expiring_submission(self, submission: Submission) -> None:
        if submission.last_refusal and self._ends_retries(submission, submission.last_refusal):
            self._stop_sending(submission, "no endpoint accepted it within its lifetime", MIN_IMMEDIATE_RETRY_COUNT)
        else:
            self._start_watching(submission)

    def _find_queue(self, submission: Submission, endpoint: str) -> AccountQueue | None:
        """Returns the queue of `submission` if its current attempt is at `endpoint`."""
        queue = self._queues.get(submission.request.account_key)
        is_current = queue and queue.endpoint == endpoint and submission.request.request_id in queue.submissions
        return queue if is_current else None

    def _move_queue(self, queue: AccountQueue) -> None:
        """Ends the current attempt. The next starts at once, unless many have failed."""
        self._stop_overtaken_submissions(queue)
        connection = self._connections.get(queue.endpoint or "")
        for request_id, submission in queue.submissions.items():
            submission.retract_pending_result()
            if connection is not None:
                connection.withdraw_request(request_id)
        queue.failure_count += 1
        retry_period = len(self._ranking.endpoints)
        if queue.declined:
            retry_period = min(retry_period, max(MIN_IMMEDIATE_RETRY_COUNT, self._transport.confirmation_count))
        queue.retry_time = time.monotonic() + min(max(queue.retry_after_s, RETRY_DELAY_S), MAX_RETRY_DELAY_S)
        queue.end_attempt()
        if queue.failure_count % retry_period or queue.is_cancel_due() or self._end_refused_orders(queue):
            self._start_attempt(queue)

    def _end_refused_orders(self, queue: AccountQueue) -> bool:
        """Orders do not wait for a later attempt. Returns whether the next attempt is due at once."""
        refusals = [(entry, entry.last_refusal) for entry in queue.submissions.values() if entry.last_refusal]
        failures = [pair for pair in refusals if not pair[0].unrefused_sends and self._ends_retries(*pair)]
        for submission, refusal in failures:
            if any(self._iterate_responsive_endpoints(submission.all_refusing_endpoints)):
                return True
            self._stop_refused_submission(submission, refusal, "no endpoint accepted it")
        return 0 < len(failures) == len(refusals)

    def _ends_retries(self, submission: Submission, refusal: Refused) -> bool:
        """True for a temporary refusal of an order, which is not retried by default."""
        is_temporary = refusal.code not in PERMANENT_REFUSALS
        return is_temporary and not self._settings.retry_refused_orders and contains_order(submission.actions)

    def _start_attempt(self, queue: AccountQueue) -> None:
        self._stop_overtaken_submissions(queue)  # A later request can commit during the retry delay.
        now = time.monotonic()
        for submission in list(queue.submissions.values()):
            if now >= submission.deadline or (submission.has_left_client and self._is_near_expiry(submission)):
                self._stop_expiring_submission(submission)
        if not queue.submissions:
            return
        candidates = self._iterate_responsive_endpoints(queue.excluded_endpoints)
        queue.endpoint = next(candidates, None)
        if queue.endpoint is None:
            queue.excluded_endpoints.clear()
            queue.endpoint = self._choose_best_endpoint()
        # The connections for the next attempts open now, so that the timeouts of paused validators overlap.
        for endpoint in itertools.islice(candidates, self._get_fan_out(queue.failure_count)):
            self._open_connection(endpoint)
        queue.unanswered_ids = set(queue.submissions)
        queue.has_unsent_cancel = queue.has_refused_cancel = False
        connection = self._open_connection(queue.endpoint)
        for submission in queue.submissions.values():
            submission.send_time = now
            connection.send_request(submission)
        # The oldest request has no predecessor, so the confirmations of a permanent failure are collected concurrently.
        # After a temporary refusal, one validator could accept it while another accepts only its successors.
        oldest = queue.get_oldest_submission()
        is_temporary = oldest.last_refusal is not None and oldest.last_refusal.code not in PERMANENT_REFUSALS
        if not is_temporary and len(reporters := oldest.refusing_endpoints | oldest.expired_endpoints) > 1:
            candidates = self._iterate_responsive_endpoints(reporters)
            for endpoint in itertools.islice(candidates, self._transport.confirmation_count):
                self._open_connection(endpoint).send_request(oldest)

    def _get_fan_out(self, failure_count: int) -> int:
        return max(INITIAL_FAN_OUT, self._transport.confirmation_count if failure_count > 1 else 0)

    def _broadcast_overdue_cancels(self, queue: AccountQueue, now: float, result_timeout_s: float) -> None:
        """One of f + 1 endpoints is correct, however the others delay the attempts of `queue`."""
        if now < max(queue.broadcast_time, queue.get_oldest_submission().start_time + result_timeout_s):
            return
        if queue.list_through_last_cancel(now - result_timeout_s):
            queue.broadcast_count += 1
            self._stop_overtaken_submissions(queue)
            submissions = queue.list_through_last_cancel(now - result_timeout_s)
            endpoint_count = min(self._get_fan_out(queue.broadcast_count), self._transport.confirmation_count)
            for endpoint in itertools.islice(
                self._iterate_responsive_endpoints([queue.endpoint or ""]), endpoint_count
            ):
                for submission in submissions:
                    self._open_connection(endpoint).send_request(submission)
        else:
            queue.broadcast_count = 0
        delay_s = result_timeout_s * max(1, queue.broadcast_count)
        queue.broadcast_time = now + min(delay_s, MAX_RETRY_DELAY_S)

    def _is_near_expiry(self, submission: Submission) -> bool:
        """Validators refuse a request that has less than one block interval left."""
        return submission.get_remaining_lifetime_s() < self._block_interval_s

    def _start_watching(self, submission: Submission) -> None:
        if submission.request.request_id in self._watched:
            return
        self._remove_from_queue(submission)
        self._watched[submission.request.request_id] = submission
        self._watch_submission(submission, time.monotonic())

    def _watch_submission(self, submission: Submission, now: float) -> None:
        """Asks for the missing `expired` reports, and asks twice as many endpoints in each further round."""
        report_count, required_count = len(submission.expired_endpoints), self._transport.confirmation_count
        if now >= submission.deadline:
            reason = f"no proof, and {report_count} of {required_count} required `expired` reports"
            self._end_as_unknown(submission, reason + self._last_connection_failure)
            return
        endpoint_count = (required_count - report_count) << submission.watch_round_count
        endpoints = [endpoint for endpoint in self._ranking.endpoints if endpoint not in submission.expired_endpoints]
        for endpoint in endpoints[:endpoint_count]:
            self._open_connection(endpoint).watch_request(submission)
        submission.send_time = now
        submission.watch_round_count += 1

    def _schedule_timer(self, was_delayed: bool) -> None:
        self._monitor.keep_running()
        due_time = time.monotonic() + TIMER_INTERVAL_S
        self._timer = asyncio.get_running_loop().call_later(TIMER_INTERVAL_S, self._handle_timer, due_time, was_delayed)

    def _handle_timer(self, due_time: float, was_delayed: bool) -> None:
        now, self._timer = time.monotonic(), None
        # After the event loop was blocked, the answers that arrived meanwhile are read before any timeout is judged.
        is_delayed = now > due_time + TIMER_INTERVAL_S and not was_delayed
        if self._submissions:
            self._schedule_timer(is_delayed)
        if not is_delayed:
            self._check_timeouts(now)

    def _check_timeouts(self, now: float) -> None:
        awaited_endpoints = {queue.endpoint for queue in self._queues.values()}
        has_timeout = any(queue.backoff_factor > 1 for queue in self._queues.values())
        for endpoint, connection in self._connections.items():
            if has_timeout or endpoint in awaited_endpoints or not connection.is_open:
                connection.add_waiting_time(TIMER_INTERVAL_S)
        result_timeout_s = self._get_result_timeout_s()
        for queue in list(self._queues.values()):
            self._check_queue(queue, now, result_timeout_s)
            if queue.submissions:
                self._broadcast_overdue_cancels(queue, now, result_timeout_s)
        if now < self._watch_check_time:
            return
        self._watch_check_time = now + WATCH_CHECK_INTERVAL_S
        for submission in list(self._watched.values()):
            if self._report_refusal(submission):
                continue
            if now >= min(submission.deadline, submission.send_time + MAX_RETRY_DELAY_S * submission.watch_round_count):
                self._watch_submission(submission, now)

    def _get_result_timeout_s(self) -> float:
        bound_s = self._commit_latency.get_upper_bound_s(2 * COMMIT_INTERVAL_COUNT * self._block_interval_s)
        return max(MIN_RESULT_TIMEOUT_S, bound_s)

    def _check_queue(self, queue: AccountQueue, now: float, result_timeout_s: float) -> None:
        if queue.endpoint is None:
            if now >= queue.retry_time:
                self._start_attempt(queue)
            return
        age_s = now - queue.get_oldest_submission().send_time
        is_overdue = age_s > min(queue.backoff_factor * result_timeout_s, self._settings.failover_timeout_s)
        if is_overdue or self._connections[queue.endpoint].is_unresponsive(queue.backoff_factor):
            self._ranking.demote_endpoint(queue.endpoint)
            queue.double_timeouts()
            self._move_queue(queue)
        elif queue.is_declined() or (not queue.excluded_endpoints and self._has_better_endpoint(queue.endpoint)):
            self._move_queue(queue)

    def _has_better_endpoint(self, endpoint: str) -> bool:
        return self._ranking.endpoints.index(self._choose_best_endpoint()) < self._ranking.endpoints.index(endpoint)

    def _handle_failure(self, endpoint: str, error: Exception) -> None:
        del self._connections[endpoint]
        self._failed_endpoints.add(endpoint)
        self._last_connection_failure = f"; the last connection failure was {error!r} at {endpoint}"
        try:
            self._transport.check_configuration()
        except ConfigurationError as cause:
            for submission in list(self._submissions.values()):
                if submission.has_left_client:
                    self._end_as_unknown(submission, str(cause))
                else:
                    self._end_submission(submission, ConfigurationError(str(cause)))
        for queue in [queue for queue in self._queues.values() if queue.endpoint == endpoint]:
            self._move_queue(queue)

    def _find_submissions(self, request_ids: list[bytes]) -> Iterator[Submission]:
        return filter(None, map(self._submissions.get, request_ids))

    def _handle_frame(self, endpoint: str, frame: frames.ServerFrame) -> None:
        match frame:
            case frames.CommittedFrame():
                self._handle_committed(endpoint, frame)
            case frames.AcceptedFrame():
                for submission in self._find_submissions(frame.request_ids):
                    self._handle_accepted(endpoint, submission)
            case frames.PendingFrame():
                self._handle_pending(endpoint, frame)
            case frames.RetractedFrame():
                for submission in self._submissions.values():
                    if submission.pending_block_id == frame.block_id and self._find_queue(submission, endpoint):
                        submission.retract_pending_result()
            case frames.RefusedFrame() if not frame.request_ids:
                raise ProtocolError(f"the validator refused a frame with {frame.code}: {frame.message:.200}")
            case frames.RefusedFrame():
                message = frame.message[:MAX_REFUSAL_MESSAGE_LENGTH]
                refusal = Refused(endpoint, frame.code, message, frame.retry_after_ms / 1000)
                for submission in self._find_submissions(frame.request_ids):
                    self._handle_refused(submission, refusal)
            case frames.ExpiredFrame():
                for submission in self._find_submissions(frame.request_ids):
                    self._handle_expired(endpoint, submission)
            case frames.UnknownFrame():
                for submission in self._find_submissions(frame.request_ids):
                    self._handle_declined(endpoint, submission, None)
            case _:
                raise ProtocolError(f"unexpected {type(frame).__name__} on a connection without subscriptions")

    def _handle_committed(self, endpoint: str, frame: frames.CommittedFrame) -> None:
        proof = EventProof(frame.finality, frame.pages)
        header, receipts = self._verifier.verify_receipts(proof)
        now = earliest_start_time = time.monotonic()
        for receipt in receipts:
            if receipt.request_id is None or (submission := self._submissions.get(receipt.request_id)) is None:
                continue
            if submission.pending_block_id == header.block_id:
                submission.pending_block_id = None
            if queue := self._find_queue(submission, endpoint):
                # A request that had executed before it was sent is answered at once, without `accepted`.
                if receipt.request_id in queue.accepted_ids:
                    earliest_start_time = min(earliest_start_time, submission.start_time)
                if queue.failure_count and not queue.declined:
                    self._record_recovery(queue)
            for refusing_endpoint in submission.refusing_endpoints - {endpoint}:
                self._ranking.demote_endpoint(refusing_endpoint)
            request = submission.request
            if account_queue := self._queues.get(request.account_key):
                account_queue.record_commit(submission)
            self._stop_overtaken_orders(submission)
            result = Result(request.request_id, header.height, header.time_ms, receipt.encoded_events, proof, request)
            self._end_submission(submission, result)
        for submission in self._find_submissions(frame.request_ids):
            raise ProofError(f"the proof has no receipt for request {submission.request.request_id.hex()}")
        if earliest_start_time < now:
            # The limit keeps one outage from lengthening the timeouts of the requests after it.
            self._commit_latency.add_sample(min(now - earliest_start_time, self._get_result_timeout_s()))
            self._monitor.record_new_result(header.height)
            if self._monitor.is_late(header.height):
                self._ranking.demote_endpoint(endpoint)

    def _stop_overtaken_orders(self, committed: Submission) -> None:
        """No order is resent after its cancel has committed. Without a session nonce, the chain would execute it."""
        if committed.request.request_id in self._watched:
            return
        for submission in self._queues[committed.request.account_key].list_overtaken_orders(committed):
            reason = "it was refused, and a later cancel has committed"
            self._stop_sending(submission, reason, self._transport.agreement_count)

    def _record_recovery(self, queue: AccountQueue) -> None:
        """A commit shows that the endpoints that declined the queue were at fault, not the account."""
        for endpoint in queue.excluded_endpoints:
            self._ranking.demote_endpoint(endpoint)
        queue.excluded_endpoints.clear()
        queue.failure_count, queue.backoff_factor = 0, 1

    def _handle_pending(self, endpoint: str, frame: frames.PendingFrame) -> None:
        for receipt in RECEIPT_CODEC.decode_values(frame.receipts):
            submission = self._submissions.get(receipt.request_id or b"")
            if submission is not None and submission.callbacks and self._find_queue(submission, endpoint):
                events = EVENT_CODEC.decode_values(receipt.encoded_events)
                submission.retract_pending_result()
                submission.pending_block_id = frame.block_id
                submission.send_update(PendingEvents(frame.height, frame.block_id, events))

    def _handle_accepted(self, endpoint: str, submission: Submission) -> None:
        queue, request_id = self._find_queue(submission, endpoint), submission.request.request_id
        submission.has_other_copy = True
        if queue is not None and request_id in queue.unanswered_ids:
            queue.accepted_ids.add(request_id)
            submission.send_update(Accepted(endpoint))
            self._record_answer(queue, request_id)

    def _handle_refused(self, submission: Submission, refusal: Refused) -> None:
        # Every refused request gets expiry_too_soon in the end, which would hide the cause.
        is_aged_out = refusal.code == "expiry_too_soon" and (
            time.monotonic() - submission.start_time > submission.get_remaining_lifetime_s()
        )
        if submission.last_refusal is None or not is_aged_out:
            submission.last_refusal, submission.refusal_time = refusal, time.monotonic()
            # A single endpoint's report of the expiry would be no more reliable than its refusal.
            if refusal.code not in IMMEDIATE_REFUSALS and self._transport.agreement_count > 1:
                if refusal.code not in OUTAGE_REFUSALS:
                    submission.needs_expiry = True
                else:
                    submission.has_outage_refusal = True
        if refusal.endpoint in submission.unrefused_sends:
            submission.unrefused_sends.remove(refusal.endpoint)
        submission.all_refusing_endpoints |= {refusal.endpoint}
        if self._report_refusal(submission):
            return
        if queue := self._find_queue(submission, refusal.endpoint):
            queue.retry_after_s = refusal.retry_after_s
            queue.has_refused_cancel = queue.has_refused_cancel or is_cancel_only(submission.actions)
            if submission.request.request_id not in queue.declined:
                submission.send_update(refusal)
        is_permanent = not is_aged_out and self._is_permanent_refusal(submission, refusal)
        if is_permanent or self._ends_retries(submission, refusal):
            submission.refusing_endpoints |= {refusal.endpoint}
            count = len(submission.refusing_endpoints)
            if count >= self._transport.agreement_count:
                self._stop_refused_submission(submission, refusal, f"{count} endpoints refused it")
                if queue is not None and queue.is_declined():
                    self._move_queue(queue)
                return
        self._handle_declined(refusal.endpoint, submission, refusal)

    def _is_permanent_refusal(self, submission: Submission, refusal: Refused) -> bool:
        if refusal.code == "unknown_account":
            grace_s = max(MIN_ACCOUNT_GRACE_S, COMMIT_INTERVAL_COUNT * self._block_interval_s)
            return time.monotonic() >= submission.start_time + grace_s
        # The expiry is a final outcome, so it is worth a short wait.
        return refusal.code in PERMANENT_REFUSALS and not self._is_near_expiry(submission)

    def _handle_expired(self, endpoint: str, submission: Submission) -> None:
        submission.expired_endpoints |= {endpoint}
        if self._report_refusal(submission):
            return
        if len(submission.expired_endpoints) < self._transport.confirmation_count:
            self._handle_declined(endpoint, submission, None)
            return
        reason = "it expired without executing"
        if (lifetime_s := submission.get_remaining_lifetime_s()) > self._transport.genesis.max_clock_skew_ms / 1000:
            reason += f"; this machine's clock is at least {lifetime_s:.0f} s behind the chain's"
        self._end_submission(submission, RequestExpiredError(submission.describe_failure(reason), submission.request))

    def _handle_declined(self, endpoint: str, submission: Submission, refusal: Refused | None) -> None:
        queue, request_id = self._find_queue(submission, endpoint), submission.request.request_id
        if queue is None:
            return
        if self._is_near_expiry(submission):
            self._stop_expiring_submission(submission)
        else:
            queue.accepted_ids.discard(request_id)
            queue.declined[request_id] = refusal
            queue.excluded_endpoints.add(endpoint)
        self._record_answer(queue, request_id)

    def _record_answer(self, queue: AccountQueue, request_id: bytes) -> None:
        queue.unanswered_ids.discard(request_id)
        if queue.is_declined():
            self._move_queue(queue)
